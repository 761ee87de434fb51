openapi: 3.1.0
info:
  title: regioncheck
  version: '1'
  summary: Proves by network timing that a key is inside a region.
  license: {name: Apache-2.0, identifier: Apache-2.0}
  description: |
    Any coordinator answers any request, over HTTPS. Answers may gain members. Requests are strict:
    an unknown or repeated member, a null, and JSON that is not plain UTF-8 are refused. Every GET
    also answers HEAD.

    Every error is an RFC 9457 problem with a stable `code`. 429 and 503 are retry-later and carry
    Retry-After. After a 503 a change may have been saved. To make a change safe to repeat, send it with
    the header `Idempotency-Key` and a random value: a repeat changes nothing, and gets the first answer.
    It gets `conflict` if that answer was over 64 KiB, or was about servers of which one has since been erased.
    An erasure, a hold or a revocation takes effect at once, but gets 503 until any archive has it too.

    A key with the scope `customer` is held to a label. It gets `forbidden` wherever that scope is not named, even where any other key will do.

    **Size.** `x-max-bytes` is the limit on each body, and headers are limited to about 16 KiB. A body
    must arrive within 5 s. An upload, which is a body whose limit is over 2 MiB, has 90 s. A
    coordinator takes one of a tenant's uploads at a time, and others wait for up to 10 s.

    **Rate.** One coordinator gives one subject the tenant's `subject_rate` challenges a second, 200
    by default. One address that sends too many bad, expired or repeated submissions gets
    `subject_limit`. A tenant has no fixed rate: when the service is
    full, those over their fair share get `overloaded` first. Its other requests take turns, and get
    `overloaded` after a wait of 5 s, or beyond 256 open at one coordinator.
servers:
  - url: /
tags:
  - {name: checks, description: 'Ask for a challenge, and submit its reports.'}
  - {name: audit, description: A tenant's saved verdicts.}
  - {name: regions, description: Regions and the verifiers around them.}
  - {name: fleet, description: A tenant's enrolled servers.}
  - {name: agent, description: What an enrolled server calls.}
  - {name: operator, description: 'Tenants, keys and nodes.'}
  - {name: nodes, description: What the cluster's own nodes call.}

paths:
  /v1/challenges:
    post:
      operationId: ask
      tags: [checks]
      summary: Ask for a challenge
      description: Stores nothing. The challenge can earn a verdict for 30 s.
      security: [{apiKey: [check]}]
      parameters:
        - $ref: '#/components/parameters/tenant'
      requestBody:
        required: true
        x-max-bytes: 16384
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Ask'}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Challenge'}
        '404': {$ref: '#/components/responses/NotFound'}
        '429': {$ref: '#/components/responses/RetryLater'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/preparations:
    post:
      operationId: prepare
      tags: [checks]
      summary: Name the verifiers that a check would likely use
      description: Issues no challenge, and stores nothing. A check works without it.
      security: [{apiKey: [check]}]
      parameters:
        - $ref: '#/components/parameters/tenant'
      requestBody:
        required: true
        x-max-bytes: 16384
        content:
          application/json:
            schema: {$ref: '#/components/schemas/PreparationRequest'}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Preparation'}
        '404': {$ref: '#/components/responses/NotFound'}
        '429': {$ref: '#/components/responses/RetryLater'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/preparations/batch:
    post:
      operationId: prepareBatch
      tags: [checks]
      summary: Make up to 64 preparations
      security: [{apiKey: [check]}]
      parameters:
        - $ref: '#/components/parameters/tenant'
      requestBody:
        required: true
        x-max-bytes: 1048641
        content:
          application/json:
            schema: {type: array, items: {$ref: '#/components/schemas/PreparationRequest'}, maxItems: 64}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {type: array, items: {$ref: '#/components/schemas/PreparationResult'}}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/challenges/batch:
    post:
      operationId: askBatch
      tags: [checks]
      summary: Ask for up to 64 challenges
      description: 'Each item is within the limit of a single ask, and is answered in its place.'
      security: [{apiKey: [check]}]
      parameters:
        - $ref: '#/components/parameters/tenant'
      requestBody:
        required: true
        x-max-bytes: 1048641
        content:
          application/json:
            schema: {type: array, items: {$ref: '#/components/schemas/Ask'}, maxItems: 64}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {type: array, items: {$ref: '#/components/schemas/ChallengeResult'}}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/verdicts:
    post:
      operationId: submit
      tags: [checks]
      summary: Submit reports for the verdict
      description: >-
        The token is the credential. The first submission decides, and any later one gets the same verdict, even after
        the challenge has expired. It is redacted after an erasure, and refused once it is past its retention or set aside, or the
        token's sealing key is revoked. After a 503 the verdict may have been saved, so submit again.
      security: []
      requestBody:
        required: true
        x-max-bytes: 16384
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Submission'}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Verdict'}
        '410': {$ref: '#/components/responses/Expired'}
        '429': {$ref: '#/components/responses/RetryLater'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/verdicts/batch:
    post:
      operationId: submitBatch
      tags: [checks]
      summary: Submit for up to 64 verdicts
      description: 'Each item is within the limit of a single submission, and is answered in its place.'
      security: []
      requestBody:
        required: true
        x-max-bytes: 1048641
        content:
          application/json:
            schema: {type: array, items: {$ref: '#/components/schemas/Submission'}, maxItems: 64}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {type: array, items: {$ref: '#/components/schemas/VerdictResult'}}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/ready:
    get:
      operationId: getReady
      tags: [checks]
      summary: Whether this coordinator takes checks
      description: It does no work, so clients time it to find the nearest coordinator and to notice a silent one. A header pads the answer to fill a packet.
      security: []
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Readiness'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/coordinators:
    get:
      operationId: listCoordinators
      tags: [checks]
      summary: The URLs of the cluster's coordinators
      description: Clients read it every few seconds, to use a coordinator that has been added.
      security: [{apiKey: [check]}]
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Coordinators'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/stream:
    get:
      operationId: openStream
      tags: [checks]
      summary: A WebSocket for asks, preparations and submissions
      description: >-
        Its subprotocol is `regioncheck.v1`, which docs/stream.md describes. Each call has the body and the answer of its own route.
        Asks and preparations need the header Authorization on this request, with a key that has the scope `check`.
      security: []
      responses:
        '101':
          description: Switching Protocols
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/keys:
    get:
      operationId: getKeys
      tags: [checks]
      summary: The keys that sign verdicts
      description: Its caller may keep it for 5 minutes. A shared cache must not, since gates would then obey a revocation late.
      security: []
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/JWKS'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /.well-known/jwks.json:
    get:
      operationId: getJWKS
      tags: [checks]
      summary: The same as /v1/keys
      security: []
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/JWKS'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/openapi.yaml:
    get:
      operationId: getOpenAPI
      tags: [checks]
      summary: This description
      security: []
      responses:
        '200':
          description: OK
          content: {application/yaml: {}}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/verdicts/{challenge}:
    get:
      operationId: getVerdict
      tags: [audit]
      summary: 'A challenge''s verdict, with its evidence'
      security: [{apiKey: [audit]}, {apiKey: [customer]}]
      parameters:
        - $ref: '#/components/parameters/challenge'
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Verdict'}
        '404': {$ref: '#/components/responses/NotFound'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/audit:
    get:
      operationId: readAudit
      tags: [audit]
      summary: Verdicts in the order that they were saved
      description: It holds every verdict that was returned before the read began.
      security: [{apiKey: [audit]}]
      parameters:
        - $ref: '#/components/parameters/after'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/subject'
        - $ref: '#/components/parameters/region'
        - $ref: '#/components/parameters/context'
        - $ref: '#/components/parameters/from'
        - $ref: '#/components/parameters/to'
        - $ref: '#/components/parameters/wait_ms'
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/AuditPage'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/audit/records:
    get:
      operationId: readRecords
      tags: [audit]
      summary: 'The same verdicts, unsigned'
      security: [{apiKey: [audit]}]
      parameters:
        - $ref: '#/components/parameters/after'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/subject'
        - $ref: '#/components/parameters/region'
        - $ref: '#/components/parameters/context'
        - $ref: '#/components/parameters/from'
        - $ref: '#/components/parameters/to'
        - $ref: '#/components/parameters/wait_ms'
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/RecordPage'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/audit/extract:
    get:
      operationId: beginExtract
      tags: [audit]
      summary: Begin a search whose result is signed as complete
      description: The page has no records.
      security: [{apiKey: [audit]}, {apiKey: [customer]}]
      parameters:
        - {name: up_to, in: query, required: true, description: The seq of a checkpoint's head., schema: {type: integer, format: int64, minimum: 0}}
        - $ref: '#/components/parameters/after'
        - $ref: '#/components/parameters/subject'
        - $ref: '#/components/parameters/region'
        - $ref: '#/components/parameters/context'
        - $ref: '#/components/parameters/from'
        - $ref: '#/components/parameters/to'
        - $ref: '#/components/parameters/label'
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/ExtractPage'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/audit/extract/next:
    get:
      operationId: continueExtract
      tags: [audit]
      summary: The next page of such a search
      security: [{apiKey: [audit]}, {apiKey: [customer]}]
      parameters:
        - {name: manifest, in: query, required: true, description: That of the page before., schema: {type: string}}
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/ExtractPage'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/feed:
    get:
      operationId: readFeed
      tags: [audit]
      summary: What is new since a cursor
      description: >-
        The claims of the verdicts of the API key's regions, and the erasures that may concern them. Store a page, and then its cursor.
        It is compressed if Accept-Encoding has zstd, which is quicker, or gzip.
      security: [{apiKey: [feed]}]
      parameters:
        - {name: cursor, in: query, schema: {type: string}, description: An earlier page's. Another feed's is refused. Without it the feed starts at the first verdict and the first erasure.}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 10000}}
        - $ref: '#/components/parameters/wait_ms'
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/FeedPage'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/feed/verdicts/{challenge}:
    get:
      operationId: getFeedVerdict
      tags: [audit]
      summary: 'One of the feed''s verdicts, with its token and evidence'
      description: A key that is held to regions gets forbidden unless it can also read the verdict in travel.from.
      security: [{apiKey: [feed]}]
      parameters:
        - $ref: '#/components/parameters/challenge'
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Verdict'}
        '404': {$ref: '#/components/responses/NotFound'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/audit/erasures:
    post:
      operationId: erase
      tags: [audit]
      summary: 'Redact every verdict that a subject has so far, for good'
      security: [{apiKey: [erase]}]
      parameters:
        - $ref: '#/components/parameters/tenant'
      requestBody:
        required: true
        x-max-bytes: 16384
        content:
          application/json:
            schema: {$ref: '#/components/schemas/NewErasure'}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Erasure'}
        '409': {$ref: '#/components/responses/Conflict'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/audit/erasures/{id}:
    get:
      operationId: getErasure
      tags: [audit]
      summary: Whether an erasure's data is gone
      security: [{apiKey: [erase]}]
      parameters:
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/ErasureState'}
        '404': {$ref: '#/components/responses/NotFound'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/audit/holds:
    get:
      operationId: getHolds
      tags: [audit]
      summary: The tenant's holds and its least age for erasure
      description: With a subject, only that subject's hold is listed.
      security: [{apiKey: [hold]}]
      parameters:
        - $ref: '#/components/parameters/tenant'
        - $ref: '#/components/parameters/subject'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Holds'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}
    post:
      operationId: hold
      tags: [audit]
      summary: Keep a subject from erasure and the tenant's verdicts from expiry
      security: [{apiKey: [hold]}]
      parameters:
        - $ref: '#/components/parameters/tenant'
      requestBody:
        required: true
        x-max-bytes: 16384
        content:
          application/json:
            schema: {$ref: '#/components/schemas/NewHold'}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Hold'}
        '409': {$ref: '#/components/responses/Conflict'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/audit/holds/{id}:
    delete:
      operationId: removeHold
      tags: [audit]
      summary: Remove a hold
      security: [{apiKey: [hold]}]
      parameters:
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Hold'}
        '404': {$ref: '#/components/responses/NotFound'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/audit/least-age:
    put:
      operationId: setLeastAge
      tags: [audit]
      summary: Set how old a verdict must be before an erasure covers it
      security: [{apiKey: [hold]}]
      parameters:
        - $ref: '#/components/parameters/tenant'
      requestBody:
        required: true
        x-max-bytes: 16384
        content:
          application/json:
            schema: {$ref: '#/components/schemas/LeastAge'}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/LeastAge'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/audit/head:
    get:
      operationId: getHead
      tags: [audit]
      summary: The signed end of the tenant's log
      security: [{apiKey: [audit]}, {apiKey: [customer]}]
      parameters:
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Head'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/audit/checkpoint:
    get:
      operationId: getCheckpoint
      tags: [audit]
      summary: The signed Merkle tree of the tenant's log
      security: [{apiKey: [audit]}, {apiKey: [customer]}]
      parameters:
        - name: up_to
          in: query
          description: Give the log as it was when this seq had just been saved. The head has that time.
          schema: {type: integer, format: int64, minimum: 1}
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Checkpoint'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/audit/inclusions:
    get:
      operationId: getInclusions
      tags: [audit]
      summary: Proofs that verdicts are in a tree
      description: It answers for the first of the verdicts, and for at least one. Ask again for the rest.
      security: [{apiKey: [audit]}, {apiKey: [customer]}]
      parameters:
        - {name: size, in: query, required: true, schema: {type: integer, format: int64, minimum: 0}, description: The size of a checkpoint's tree.}
        - {name: seq, in: query, required: true, schema: {type: array, minItems: 1, maxItems: 500, items: {type: integer, format: int64, minimum: 0}}, description: The verdicts' sequence numbers.}
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {type: array, items: {$ref: '#/components/schemas/Inclusion'}}
        '404': {$ref: '#/components/responses/NotFound'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/audit/consistency:
    get:
      operationId: getConsistency
      tags: [audit]
      summary: The proof that one tree begins with another
      security: [{apiKey: [audit]}, {apiKey: [customer]}]
      parameters:
        - {name: old, in: query, required: true, schema: {type: integer, format: int64, minimum: 0}, description: The size of the smaller tree.}
        - {name: size, in: query, required: true, schema: {type: integer, format: int64, minimum: 0}, description: The size of a checkpoint's tree.}
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Consistency'}
        '404': {$ref: '#/components/responses/NotFound'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/audit/frontier:
    get:
      operationId: getFrontier
      tags: [audit]
      summary: What it takes to compute the tree from a verdict on
      security: [{apiKey: [audit]}, {apiKey: [customer]}]
      parameters:
        - {name: seq, in: query, required: true, schema: {type: integer, format: int64, minimum: 0}, description: The sequence number of the tree's last verdict.}
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Frontier'}
        '404': {$ref: '#/components/responses/NotFound'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/audit/changes:
    get:
      operationId: readChanges
      tags: [audit]
      summary: Changes to the tenant's settings, regions, keys and servers
      description: A page has at most 1,000, in the order that they were saved.
      security: [{apiKey: [audit]}]
      parameters:
        - {name: after, in: query, schema: {type: integer, format: int64, minimum: 0}, description: Only changes with a higher seq are returned.}
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/ChangePage'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/usage:
    get:
      operationId: getUsage
      tags: [audit]
      summary: The tenant's verdicts, counted by day and outcome
      description: The counts come from the audit log, and include verdicts that have since been erased or have expired.
      security: [{apiKey: [audit]}]
      parameters:
        - {name: from, in: query, schema: {type: string, format: date}, description: 'The first day, in UTC.'}
        - {name: to, in: query, schema: {type: string, format: date}, description: The day after the last.}
        - {name: doubts, in: query, schema: {type: boolean}, description: 'Answer even if the counts may be wrong. Without it, that gets `conflict`.'}
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Usage'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/audit/shared-changes:
    get:
      operationId: readSharedChanges
      tags: [audit]
      summary: Changes to the regions that all tenants share
      description: A page has at most 1,000, in the order that they were saved.
      security: [{apiKey: [audit]}]
      parameters:
        - {name: after, in: query, schema: {type: integer, format: int64, minimum: 0}, description: Only changes with a higher seq are returned.}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/ChangePage'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/audit/set-aside:
    get:
      operationId: readSetAside
      tags: [audit]
      summary: Verdicts that a recovery of the ledger could not show to be committed
      description: They have no number and no token, and are not in the audit log.
      security: [{apiKey: [audit]}]
      parameters:
        - {name: cursor, in: query, schema: {type: string, maxLength: 200}, description: The last page's `next`.}
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/SetAsidePage'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/audit/listings/{id}:
    get:
      operationId: getListing
      tags: [audit]
      summary: 'A verifier''s key and position, as a verdict names them'
      security: [{apiKey: [audit]}, {apiKey: [customer]}]
      parameters:
        - $ref: '#/components/parameters/id'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Listing'}
        '404': {$ref: '#/components/responses/NotFound'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/audit/regions/{hash}:
    get:
      operationId: getEncodedRegion
      tags: [audit]
      summary: 'A region version, in the form that the judge reads'
      security: [{apiKey: [audit]}, {apiKey: [customer]}]
      parameters:
        - $ref: '#/components/parameters/hash'
      responses:
        '200':
          description: OK
          content: {application/octet-stream: {}}
        '404': {$ref: '#/components/responses/NotFound'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/regions:
    get:
      operationId: listRegions
      tags: [regions]
      summary: The tenant's regions and the shared ones
      security: [{apiKey: []}]
      parameters:
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {type: array, items: {$ref: '#/components/schemas/Region'}}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/regions/{name}:
    get:
      operationId: getRegion
      tags: [regions]
      summary: One region and its versions
      security: [{apiKey: []}]
      parameters:
        - $ref: '#/components/parameters/name'
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Region'}
        '404': {$ref: '#/components/responses/NotFound'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}
    put:
      operationId: putRegion
      tags: [regions]
      summary: Upload a version of a region
      description: >-
        GeoJSON, TopoJSON, KML or a zipped Shapefile, of at most 1,000,000 points and 20,000 rings, whatever its
        Content-Type. Challenges in flight keep their version. An admin key that names no tenant uploads for all tenants.
      security: [{apiKey: [regions]}]
      parameters:
        - $ref: '#/components/parameters/name'
        - {name: where, in: query, schema: {type: array, items: {type: string}}, description: Each is PROPERTY=VALUE. A feature needs one of the values of each property. Without it all are joined.}
        - {name: layer, in: query, schema: {type: string}, description: A member of a zip or an object of a TopoJSON file.}
        - {name: ignore_member, in: query, schema: {type: array, items: {type: string}}, description: 'Each names a member or a property that would have the file refused, and is harmless.'}
        - {name: centre, in: query, schema: {type: string}, description: 'LAT,LON of the point that verifiers must surround.'}
        - $ref: '#/components/parameters/tenant'
      requestBody:
        required: true
        x-max-bytes: 67108864
        content: {application/geo+json: {}}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Region'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/regions/{name}/versions/{hash}:
    delete:
      operationId: withdrawRegion
      tags: [regions]
      summary: Take back a region's current version
      description: The version that it replaced comes back. If there was none, the region is removed. Any other hash gets `conflict`.
      security: [{apiKey: [regions]}]
      parameters:
        - $ref: '#/components/parameters/name'
        - $ref: '#/components/parameters/hash'
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Withdrawal'}
        '404': {$ref: '#/components/responses/NotFound'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/regions/{name}/recheck:
    put:
      operationId: putRecheck
      tags: [regions]
      summary: Set a region's rule for how long verdicts are fresh
      description: A tenant's own rule hides a shared one. Challenges in flight keep theirs.
      security: [{apiKey: [regions]}]
      parameters:
        - $ref: '#/components/parameters/name'
        - $ref: '#/components/parameters/tenant'
      requestBody:
        required: true
        x-max-bytes: 65536
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Recheck'}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Recheck'}
        '404': {$ref: '#/components/responses/NotFound'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}
    delete:
      operationId: removeRecheck
      tags: [regions]
      summary: Remove a region's rule
      description: A shared rule that it hid applies again.
      security: [{apiKey: [regions]}]
      parameters:
        - $ref: '#/components/parameters/name'
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Done'}
        '404': {$ref: '#/components/responses/NotFound'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/regions/{name}/zones:
    get:
      operationId: getZones
      tags: [regions]
      summary: A region's exclusion zones and their versions
      description: They are the tenant's own and the shared ones. If there are both, `hash` and `count` are of the two joined.
      security: [{apiKey: []}]
      parameters:
        - $ref: '#/components/parameters/name'
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/ZoneLayer'}
        '404': {$ref: '#/components/responses/NotFound'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}
    put:
      operationId: putZones
      tags: [regions]
      summary: Upload a version of a region's exclusion zones
      description: >-
        The file is read as a region's is, and replaces all the zones. It may have 2,000, which may overlap. The region's hash
        stays the same, and challenges in flight keep their version. A tenant's own zones add to shared ones, and the limit is
        for both together. A file is refused if no zone is in the region, or if one seems to have lost a coordinate's sign.
      security: [{apiKey: [regions]}]
      parameters:
        - $ref: '#/components/parameters/name'
        - {name: name_by, in: query, schema: {type: string, default: name}, description: The property that names each zone.}
        - {name: where, in: query, schema: {type: array, items: {type: string}}, description: As for a region.}
        - {name: layer, in: query, schema: {type: string}, description: As for a region.}
        - {name: ignore_member, in: query, schema: {type: array, items: {type: string}}, description: As for a region.}
        - $ref: '#/components/parameters/tenant'
      requestBody:
        required: true
        x-max-bytes: 67108864
        content: {application/geo+json: {}}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/ZoneLayer'}
        '404': {$ref: '#/components/responses/NotFound'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}
    delete:
      operationId: removeZones
      tags: [regions]
      summary: Take a region's exclusion zones out of use
      description: Their versions are kept for the verdicts that name them.
      security: [{apiKey: [regions]}]
      parameters:
        - $ref: '#/components/parameters/name'
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Done'}
        '404': {$ref: '#/components/responses/NotFound'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/shapes/{hash}:
    get:
      operationId: getShape
      tags: [regions]
      summary: A region version's geometry
      security: [{apiKey: []}]
      parameters:
        - $ref: '#/components/parameters/hash'
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Shape'}
        '404': {$ref: '#/components/responses/NotFound'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/listings:
    get:
      operationId: listListings
      tags: [regions]
      summary: Every key and position that a verifier has had
      security: [{apiKey: []}]
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {type: array, items: {$ref: '#/components/schemas/ListingRecord'}}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/in-service:
    get:
      operationId: getInService
      tags: [regions]
      summary: The verifiers that new challenges may name
      security: [{apiKey: []}]
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/InService'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/fleet/servers:
    post:
      operationId: enrol
      tags: [fleet]
      summary: 'Add or change these servers, unless any is refused'
      security: [{apiKey: [fleet]}]
      parameters:
        - $ref: '#/components/parameters/tenant'
      requestBody:
        required: true
        x-max-bytes: 16777216
        content:
          application/json:
            schema: {type: array, items: {$ref: '#/components/schemas/Server'}, maxItems: 100000}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Enrolment'}
        '404': {$ref: '#/components/responses/NotFound'}
        '409': {$ref: '#/components/responses/Conflict'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/fleet/csv:
    post:
      operationId: enrolCSV
      tags: [fleet]
      summary: The same from a CSV file
      security: [{apiKey: [fleet]}]
      parameters:
        - $ref: '#/components/parameters/tenant'
      requestBody:
        required: true
        x-max-bytes: 16777216
        content: {text/csv: {}}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Enrolment'}
        '404': {$ref: '#/components/responses/NotFound'}
        '409': {$ref: '#/components/responses/Conflict'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/fleet/servers/{name}:
    patch:
      operationId: changeServer
      tags: [fleet]
      summary: Change one server
      security: [{apiKey: [fleet]}]
      parameters:
        - $ref: '#/components/parameters/name'
        - $ref: '#/components/parameters/tenant'
      requestBody:
        required: true
        x-max-bytes: 1048576
        content:
          application/json:
            schema: {$ref: '#/components/schemas/ServerChange'}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Server'}
        '404': {$ref: '#/components/responses/NotFound'}
        '409': {$ref: '#/components/responses/Conflict'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/fleet/removals:
    post:
      operationId: removeServers
      tags: [fleet]
      summary: 'Remove these servers, unless any is unknown'
      security: [{apiKey: [fleet]}]
      parameters:
        - $ref: '#/components/parameters/tenant'
      requestBody:
        required: true
        x-max-bytes: 16777216
        content:
          application/json:
            schema: {type: array, items: {type: string}}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {type: array, items: {$ref: '#/components/schemas/Server'}}
        '404': {$ref: '#/components/responses/NotFound'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/fleet/tokens:
    post:
      operationId: createFleetToken
      tags: [fleet]
      summary: Make a join token for agents
      security: [{apiKey: [fleet]}]
      parameters:
        - $ref: '#/components/parameters/tenant'
      requestBody:
        required: true
        x-max-bytes: 16384
        content:
          application/json:
            schema: {$ref: '#/components/schemas/NewFleetToken'}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/FleetToken'}
        '404': {$ref: '#/components/responses/NotFound'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}
    get:
      operationId: listFleetTokens
      tags: [fleet]
      summary: The join tokens that still work
      security: [{apiKey: [fleet]}]
      parameters:
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {type: array, items: {$ref: '#/components/schemas/FleetToken'}}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/fleet/tokens/{id}:
    delete:
      operationId: revokeFleetToken
      tags: [fleet]
      summary: Revoke a join token
      security: [{apiKey: [fleet]}]
      parameters:
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/FleetToken'}
        '404': {$ref: '#/components/responses/NotFound'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/fleet/status:
    get:
      operationId: getFleetStatus
      tags: [fleet]
      summary: Each server's state
      description: With over 50,000 servers it may be up to a minute old. Servers are in the order of region, site and name.
      security: [{apiKey: [audit]}, {apiKey: [customer]}]
      parameters:
        - {name: site, in: query, schema: {type: string}}
        - {name: state, in: query, allowEmptyValue: true, schema: {$ref: '#/components/schemas/ServerState'}}
        - {name: flagged, in: query, schema: {type: boolean}}
        - name: limit
          in: query
          description: Asks for a page of servers. Without it, the request gets too_large if over 50,000 match.
          schema: {type: integer, minimum: 1, maximum: 50000}
        - {name: after, in: query, description: The next of the page before., schema: {type: string}}
        - $ref: '#/components/parameters/label'
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/FleetStatus'}
        '404': {$ref: '#/components/responses/NotFound'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/fleet/changes:
    get:
      operationId: getFleetChanges
      tags: [fleet]
      summary: The changes of servers' states after a cursor
      security: [{apiKey: [audit]}, {apiKey: [customer]}]
      parameters:
        - name: after
          in: query
          allowEmptyValue: true
          description: The next of an earlier answer, or `now`. Without it, the answer begins with the oldest change that is kept.
          schema: {type: string}
        - $ref: '#/components/parameters/label'
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/StateChanges'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/fleet/report:
    get:
      operationId: getFleetReport
      tags: [fleet]
      summary: Each server's record for a period
      security: [{apiKey: [audit]}]
      parameters:
        - {name: from, in: query, required: true, schema: {type: string, format: date-time}}
        - $ref: '#/components/parameters/to'
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/FleetReport'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/fleet/statement:
    get:
      operationId: getFleetStatement
      tags: [fleet]
      summary: A signed residency statement
      description: It covers whole days in UTC, up to 366, or ends now. The token's claims are a Statement.
      security: [{apiKey: [audit]}, {apiKey: [customer]}]
      parameters:
        - {name: from, in: query, required: true, schema: {type: string, format: date-time}}
        - $ref: '#/components/parameters/to'
        - name: label
          in: query
          description: Keeps each server for the time in which it had this label.
          schema: {$ref: '#/components/schemas/Name'}
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/SignedStatement'}
        '404': {$ref: '#/components/responses/NotFound'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/fleet/metrics:
    get:
      operationId: getFleetMetrics
      tags: [fleet]
      summary: 'The states, for Prometheus'
      security: [{apiKey: [audit]}, {apiKey: [customer]}]
      parameters:
        - $ref: '#/components/parameters/label'
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content: {text/plain: {}}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/agent/join:
    post:
      operationId: joinFleet
      tags: [agent]
      summary: Enrol a server's key with a join token
      security: []
      requestBody:
        required: true
        x-max-bytes: 16384
        content:
          application/json:
            schema: {$ref: '#/components/schemas/FleetJoin'}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Server'}
        '409': {$ref: '#/components/responses/Conflict'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/agent/time:
    get:
      operationId: getTime
      tags: [agent]
      summary: The service's time
      security: []
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/ServiceTime'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/agent/challenges:
    post:
      operationId: askAsAgent
      tags: [agent]
      summary: Ask for a challenge with the server's own key
      description: >-
        A server with data has one challenge in each time slot, which is given out for 25 s from a secret moment. At other
        times the answer is 409 not_due: get the time and ask again after its retry_after_ms.
      security: []
      requestBody:
        required: true
        x-max-bytes: 16384
        content:
          application/json:
            schema: {$ref: '#/components/schemas/AgentAsk'}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/AgentChallenge'}
        '404': {$ref: '#/components/responses/NotFound'}
        '429': {$ref: '#/components/responses/RetryLater'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/tenants:
    get:
      operationId: listTenants
      tags: [operator]
      summary: The tenants
      security: [{apiKey: [monitor]}]
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {type: array, items: {$ref: '#/components/schemas/Tenant'}}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/tenants/{name}:
    put:
      operationId: putTenant
      tags: [operator]
      summary: Create or change a tenant
      security: [{apiKey: [admin]}]
      parameters:
        - $ref: '#/components/parameters/name'
      requestBody:
        required: true
        x-max-bytes: 65536
        content:
          application/json:
            schema: {$ref: '#/components/schemas/TenantSettings'}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Tenant'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/api-keys:
    get:
      operationId: listAPIKeys
      tags: [operator]
      summary: The API keys
      security: [{apiKey: [admin]}]
      parameters:
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {type: array, items: {$ref: '#/components/schemas/APIKey'}}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}
    post:
      operationId: createAPIKey
      tags: [operator]
      summary: Make an API key
      security: [{apiKey: [admin]}]
      parameters:
        - $ref: '#/components/parameters/tenant'
      requestBody:
        required: true
        x-max-bytes: 65536
        content:
          application/json:
            schema: {$ref: '#/components/schemas/NewAPIKey'}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/APIKey'}
        '404': {$ref: '#/components/responses/NotFound'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/api-keys/recover:
    post:
      operationId: recoverAdminKey
      tags: [operator]
      summary: Create an admin key with the recovery key
      description: The answer has the secret, which cannot be shown again.
      security: []
      requestBody:
        required: true
        x-max-bytes: 65536
        content:
          application/json:
            schema: {$ref: '#/components/schemas/RecoveryProof'}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/APIKey'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/api-keys/{id}:
    delete:
      operationId: revokeAPIKey
      tags: [operator]
      summary: Revoke an API key
      security: [{apiKey: [admin]}]
      parameters:
        - $ref: '#/components/parameters/id'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/APIKey'}
        '404': {$ref: '#/components/responses/NotFound'}
        '409': {$ref: '#/components/responses/Conflict'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/status:
    get:
      operationId: getStatus
      tags: [operator]
      summary: The state of the cluster
      security: [{apiKey: [monitor]}]
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Status'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/impact:
    get:
      operationId: getImpact
      tags: [operator]
      summary: What stopping some nodes would do
      security: [{apiKey: [monitor]}]
      parameters:
        - $ref: '#/components/parameters/node'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Impact'}
        '404': {$ref: '#/components/responses/NotFound'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}
    post:
      operationId: getImpactOfProposal
      tags: [operator]
      summary: Judge the cluster that a change would leave
      description: It changes nothing.
      security: [{apiKey: [monitor]}]
      requestBody:
        required: true
        x-max-bytes: 4194304
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Proposal'}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Impact'}
        '404': {$ref: '#/components/responses/NotFound'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/nodes:
    get:
      operationId: listNodes
      tags: [operator]
      summary: The nodes
      security: [{apiKey: [monitor]}]
      parameters:
        - name: archived
          in: query
          description: Answer only once the ledger's archive, if any, has all that has been revoked so far, such as the keys that a rotation retired.
          schema: {type: boolean}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {type: array, items: {$ref: '#/components/schemas/Node'}}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/join-tokens/{name}:
    delete:
      operationId: revokeInvitation
      tags: [operator]
      summary: Revoke a node's join token
      security: [{apiKey: [admin]}]
      parameters:
        - $ref: '#/components/parameters/name'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Done'}
        '404': {$ref: '#/components/responses/NotFound'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/join-tokens:
    get:
      operationId: listInvitations
      tags: [operator]
      summary: List the nodes' join tokens that still work
      description: A token ends with the API key that made it, with a revocation of the authority, and with a restore or a force.
      security: [{apiKey: [admin]}]
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {type: array, items: {$ref: '#/components/schemas/OpenInvitation'}}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}
    post:
      operationId: invite
      tags: [operator]
      summary: Make a token with which one machine can join
      security: [{apiKey: [admin]}]
      requestBody:
        required: true
        x-max-bytes: 65536
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Invitation'}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/JoinToken'}
        '404': {$ref: '#/components/responses/NotFound'}
        '409': {$ref: '#/components/responses/Conflict'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/nodes/{name}:
    put:
      operationId: editNode
      tags: [operator]
      summary: Change what is said of a node
      description: >-
        It keeps its role, and only a verifier can change its address. A verifier with a new position is surveyed again,
        and a node with new host names gets a new certificate. Without `force`, a verifier is not moved if a region cannot do without it meanwhile.
      security: [{apiKey: [admin]}]
      parameters:
        - $ref: '#/components/parameters/name'
        - $ref: '#/components/parameters/force'
      requestBody:
        required: true
        x-max-bytes: 65536
        content:
          application/json:
            schema: {$ref: '#/components/schemas/NodeSpec'}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Done'}
        '404': {$ref: '#/components/responses/NotFound'}
        '409': {$ref: '#/components/responses/Conflict'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}
    delete:
      operationId: removeNode
      tags: [operator]
      summary: Remove a node
      security: [{apiKey: [admin]}]
      parameters:
        - $ref: '#/components/parameters/name'
        - $ref: '#/components/parameters/force'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Done'}
        '404': {$ref: '#/components/responses/NotFound'}
        '409': {$ref: '#/components/responses/Conflict'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/nodes/{name}/rotate:
    post:
      operationId: rotateNode
      tags: [operator]
      summary: Have a node replace its keys
      description: Without `force` it is refused for a verifier that a region cannot do without meanwhile.
      security: [{apiKey: [admin]}]
      parameters:
        - $ref: '#/components/parameters/name'
        - $ref: '#/components/parameters/force'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Done'}
        '404': {$ref: '#/components/responses/NotFound'}
        '409': {$ref: '#/components/responses/Conflict'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/nodes/{name}/revoke:
    post:
      operationId: revokeVerifier
      tags: [operator]
      summary: Revoke all of a verifier's keys
      security: [{apiKey: [admin]}]
      parameters:
        - $ref: '#/components/parameters/name'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {type: array, items: {$ref: '#/components/schemas/ListingRecord'}}
        '404': {$ref: '#/components/responses/NotFound'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/nodes/{name}/resurvey:
    post:
      operationId: resurvey
      tags: [operator]
      summary: Put a verifier that is set aside back on probation
      security: [{apiKey: [admin]}]
      parameters:
        - $ref: '#/components/parameters/name'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Done'}
        '404': {$ref: '#/components/responses/NotFound'}
        '409': {$ref: '#/components/responses/Conflict'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/drain:
    post:
      operationId: drain
      tags: [operator]
      summary: Keep verifiers out of new challenges
      description: Only an admin key can force it.
      security: [{apiKey: [drain]}]
      parameters:
        - $ref: '#/components/parameters/node'
        - $ref: '#/components/parameters/force'
        - name: weighed_without
          in: query
          description: >-
            Says that the caller has weighed the regions' confirmed shares itself, so their areas are not weighed. It names the verifiers that were
            draining then, with commas between, and may be empty. The drain is refused if another has been drained since.
          schema: {type: string}
        - name: lease_seconds
          in: query
          description: Ends the drain after so long. It does not shorten a drain that has no lease. A drain with none replaces a lease.
          schema: {type: integer, minimum: 0, maximum: 2147483647}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Impact'}
        '404': {$ref: '#/components/responses/NotFound'}
        '409': {$ref: '#/components/responses/Conflict'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/undrain:
    post:
      operationId: undrain
      tags: [operator]
      summary: 'Put drained verifiers back, and name them'
      security: [{apiKey: [drain]}]
      parameters:
        - $ref: '#/components/parameters/node'
        - name: only_leases
          in: query
          description: Leaves any drain that has no lease.
          schema: {type: boolean}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {type: array, items: {type: string}}
        '404': {$ref: '#/components/responses/NotFound'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/upgrade/finish:
    post:
      operationId: finishUpgrade
      tags: [operator]
      summary: Raise the cluster version for good
      description: It takes up to 5 s. Unless every node is running and supports the newest version, it is refused with conflict.
      security: [{apiKey: [admin]}]
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Upgrade'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/keyring:
    get:
      operationId: getKeyring
      tags: [operator]
      summary: The keys that coordinators share
      security: [{apiKey: [monitor]}]
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Keyring'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}
    post:
      operationId: stageKey
      tags: [operator]
      summary: Stage a new shared key
      security: [{apiKey: [admin]}]
      parameters:
        - {name: kind, in: query, required: true, schema: {$ref: '#/components/schemas/KeyKind'}}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Key'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/keyring/endorsements:
    put:
      operationId: endorse
      tags: [operator]
      summary: Endorse signing keys
      security: [{apiKey: [admin]}]
      requestBody:
        required: true
        x-max-bytes: 65536
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Endorsements'}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Done'}
        '409': {$ref: '#/components/responses/Conflict'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/keyring/recovery:
    put:
      operationId: setRecoveryKey
      tags: [operator]
      summary: Set or replace the recovery key
      description: The archive's backup is written again for the new key, and a recovery then needs that one. Keep the old key while you keep copies of earlier backups.
      security: [{apiKey: [admin]}]
      requestBody:
        required: true
        x-max-bytes: 65536
        content:
          application/json:
            schema: {$ref: '#/components/schemas/RecoveryKey'}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Done'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/keyring/{id}/activate:
    post:
      operationId: activateKey
      tags: [operator]
      summary: Start to use a staged key
      security: [{apiKey: [admin]}]
      parameters:
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/force'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Key'}
        '404': {$ref: '#/components/responses/NotFound'}
        '409': {$ref: '#/components/responses/Conflict'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/keyring/{id}/revoke:
    post:
      operationId: revokeKey
      tags: [operator]
      summary: Refuse a key that is not in use
      security: [{apiKey: [admin]}]
      parameters:
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/force'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Key'}
        '404': {$ref: '#/components/responses/NotFound'}
        '409': {$ref: '#/components/responses/Conflict'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/join:
    post:
      operationId: join
      tags: [nodes]
      summary: Trade a node's join token for its certificate
      security: []
      requestBody:
        required: true
        x-max-bytes: 65536
        content:
          application/json:
            schema: {$ref: '#/components/schemas/NodeMessage'}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/NodeMessage'}
        '409': {$ref: '#/components/responses/Conflict'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/check-in:
    post:
      operationId: checkIn
      tags: [nodes]
      summary: Tell a node whom to trust
      security: [{nodeCertificate: []}]
      requestBody:
        required: true
        x-max-bytes: 65536
        content:
          application/json:
            schema: {$ref: '#/components/schemas/NodeMessage'}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/NodeMessage'}
        '429': {$ref: '#/components/responses/RetryLater'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/peer-health:
    post:
      operationId: peerHealth
      tags: [nodes]
      summary: 'One coordinator''s state, for another'
      security: [{nodeCertificate: []}]
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/NodeMessage'}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/peer-sight:
    post:
      operationId: peerSight
      tags: [nodes]
      summary: 'The verifiers that one coordinator can use, for another'
      security: [{nodeCertificate: []}]
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {type: object}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/peer-sync:
    post:
      operationId: peerSync
      tags: [nodes]
      summary: Have another coordinator read the latest settings before a change is answered
      security: [{nodeCertificate: []}]
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {type: object}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

  /v1/peer-doubt/{name}:
    post:
      operationId: peerDoubt
      tags: [nodes]
      summary: Have another coordinator test a verifier's routes at once
      security: [{nodeCertificate: []}]
      parameters:
        - {name: name, in: path, required: true, description: The verifier., schema: {type: string}}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {type: object}
        4XX: {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/RetryLater'}

components:
  securitySchemes:
    apiKey:
      type: http
      scheme: bearer
      description: An API key. An operation names the scope that it needs, or none if any key will do. admin has all scopes.
    nodeCertificate:
      type: mutualTLS
      description: A node's certificate from the cluster's own authority.

  parameters:
    label:
      name: label
      in: query
      description: >-
        Keeps the watched servers that have this label, or had it at the time, and names no other. A key with the scope customer
        has its own by default, and gets forbidden for any other. A cursor of changes is good only with the label that it came with.
      schema: {$ref: '#/components/schemas/Name'}
    tenant:
      name: Regioncheck-Tenant
      in: header
      description: The tenant that an admin key acts for. A tenant's own key needs none.
      schema: {type: string, minLength: 1}
    force:
      name: force
      in: query
      description: 'true goes ahead though it is not safe, or not yet.'
      schema: {type: boolean}
    node:
      name: node
      in: query
      required: true
      description: 'A name, or a pattern such as den-*. It may be repeated.'
      schema: {type: array, items: {type: string}}
    after:
      name: after
      in: query
      description: The cursor. Only verdicts with a higher seq are returned.
      schema: {type: integer, format: int64, minimum: 0}
    limit:
      name: limit
      in: query
      schema: {type: integer, minimum: 1, maximum: 1000, default: 100}
    subject:
      name: subject
      in: query
      schema: {type: string, minLength: 1, maxLength: 128}
    region:
      name: region
      in: query
      description: Keeps verdicts about this region. It has no index, so a page may be empty and still have `more`.
      schema: {type: string, minLength: 1}
    context:
      name: context
      in: query
      description: Keeps verdicts with exactly this context. Only archived verdicts are indexed by it, so a page may be empty and still have `more`.
      schema: {type: string, minLength: 1, maxLength: 256}
    from:
      name: from
      in: query
      description: Keeps verdicts saved at or after this time.
      schema: {type: string, format: date-time}
    to:
      name: to
      in: query
      description: Keeps verdicts saved before this time, which must be after `from`.
      schema: {type: string, format: date-time}
    wait_ms:
      name: wait_ms
      in: query
      description: How long to wait for a verdict when there is none yet.
      schema: {type: integer, minimum: 0, maximum: 30000}
    name:
      name: name
      in: path
      required: true
      schema: {type: string}
    id:
      name: id
      in: path
      required: true
      schema: {type: string}
    hash:
      name: hash
      in: path
      required: true
      schema: {$ref: '#/components/schemas/Hash'}
    challenge:
      name: challenge
      in: path
      required: true
      schema: {$ref: '#/components/schemas/ChallengeID'}

  responses:
    Refused:
      description: >-
        bad_request, bad_subject_key, bad_token, bad_report or bad_region (400), unauthorized (401), forbidden (403),
        not_found (404), method_not_allowed (405), slow_body (408), too_large (413) or wrong_media_type (415).
      content:
        application/problem+json:
          schema: {$ref: '#/components/schemas/Problem'}
    NotFound:
      description: not_found or unknown_region.
      content:
        application/problem+json:
          schema: {$ref: '#/components/schemas/Problem'}
    Conflict:
      description: conflict. The present state forbids the change.
      content:
        application/problem+json:
          schema: {$ref: '#/components/schemas/Problem'}
    Expired:
      description: >-
        challenge_expired: the log has no verdict of the challenge, and will get none. verdict_set_aside: a recovery of the ledger has set one aside.
        Either way, ask again.
      content:
        application/problem+json:
          schema: {$ref: '#/components/schemas/Problem'}
    RetryLater:
      description: >-
        overloaded or subject_limit (429), no_coverage or unavailable (503). Send the same request again after the
        wait, to any coordinator.
      headers:
        Retry-After:
          description: Whole seconds.
          required: true
          schema: {type: integer, minimum: 1}
      content:
        application/problem+json:
          schema: {$ref: '#/components/schemas/Problem'}

  schemas:
    APIKey:
      description: Describes an API key.
      type: object
      required: [id, scopes, created_at]
      properties:
        id: {type: string, description: 'The first 12 digits of the SHA-256 of the secret, in hexadecimal.'}
        tenant: {type: string, description: Empty for an operator's key.}
        scopes: {type: array, items: {$ref: '#/components/schemas/Scope'}}
        label: {type: string, maxLength: 200, description: Says what the key is for.}
        regions:
          description: The only ones whose verdicts it reads. Its one scope must be feed.
          type: array
          items: {type: string}
          minItems: 1
          maxItems: 64
        server_label: {$ref: '#/components/schemas/Name', description: 'With the one scope customer, the label of the only servers that it reads.'}
        expires_at: {type: string, format: date-time, description: Ends the key by the ledger's time.}
        created_at: {type: string, format: date-time}
        revoked_at: {type: string, format: date-time}
        secret:
          description: 'The key itself. Only the request that makes the key, and a repeat with its Idempotency-Key, get it. The service cannot show it otherwise.'
          type: string
    AgentAsk:
      description: An enrolled server's request for a challenge.
      type: object
      additionalProperties: false
      required: [tenant, name, now_ms, reply_key, signature]
      properties:
        tenant: {type: string}
        name: {type: string}
        now_ms: {type: integer, format: int64, description: 'From GET /v1/agent/time, within the last minute. Otherwise the ask gets retry-later, so get the time again for each try.'}
        reply_key: {type: string, contentEncoding: base64, description: 'An X25519 public key, new for each ask.'}
        follow_up:
          description: >-
            Asks for a follow-up, by verifiers near where the server seems to be. It names a failed check from the last
            minute, and then that one's follow-ups so far. If no verifiers could help, the answer is not_found.
          type: array
          maxItems: 3
          items: {$ref: '#/components/schemas/ChallengeID'}
        unless_interval_seconds:
          type: integer
          description: The answer is not_due while this is the server's interval. An agent asks so every 50 s between checks, to learn of another.
        signature:
          type: string
          contentEncoding: base64
          description: >-
            Ed25519, by the server's key, of "regioncheck agent ask v1", a zero byte, tenant, name, now_ms as 8 big-endian bytes,
            reply_key's 32 bytes, and each follow_up. Each of tenant, name and follow_up is text after its length in one byte.
    AgentChallenge:
      description: A challenge whose token only the agent can open.
      type: object
      required: [challenge, token, subject_key, expires_at, verifiers, sealed_token, interval_seconds]
      properties:
        expect_address: {type: array, items: {type: string}, description: Never set for an agent.}
        region: {type: string, description: 'The one that was chosen, if the ask listed several.'}
        patience_ms: {type: integer, description: 'The verifiers may probe for so long. Once two have reported a round trip within their needed_us, a prover should stop the others.'}
        challenge: {$ref: '#/components/schemas/ChallengeID'}
        token: {type: string, description: Always empty.}
        subject_key: {$ref: '#/components/schemas/PublicKey'}
        expires_at: {type: string, format: date-time}
        verifiers: {type: array, items: {$ref: '#/components/schemas/Target'}}
        fresh_seconds: {type: integer, description: 'As in a Challenge. An agent asks for no life, so it is absent.'}
        sealed_token:
          description: The token in a NaCl sealed box for the ask's reply_key.
          type: string
          contentEncoding: base64
        interval_seconds:
          description: 'The longest time between checks. At least 5, or 0 for the default of 300.'
          type: integer
          minimum: 0
          maximum: 86400
        no_polls:
          description: Tells the agent not to ask before its next check whether its interval has changed.
          type: boolean
        next_slot_ms:
          description: For a server with data, how soon to ask again. That is at its next slot, and within 50 s. Until that slot every ask gets this same challenge, or not_due.
          type: integer
        data:
          description: The ask's commitment, if it had one.
          $ref: '#/components/schemas/Commitment'
    Addresses:
      description: An IP address or a prefix, or a list of them. No prefix may be wider than /16 in IPv4 or /32 in IPv6.
      oneOf:
        - {type: string, minLength: 1}
        - {type: array, items: {type: string, minLength: 1}, minItems: 1, maxItems: 8}
    Ask:
      description: A tenant's request for a challenge.
      type: object
      additionalProperties: false
      required: [subject, subject_key]
      properties:
        region: {type: string, description: An ask needs either this or regions.}
        regions:
          description: >-
            Needs device. The first that holds the device's position is checked. If none does, the ask is refused with
            outside_regions, and nothing is saved.
          type: array
          items: {type: string}
          minItems: 1
          maxItems: 64
        zones_by_device:
          description: Lets the decision take the device's word that it is clear of the region's zones. A gate must be told too.
          type: boolean
        previous:
          description: >-
            The token of the subject's last verdict, of any key and region. It needs near_km, and can only add the doubt
            impossible_travel. One that names an unknown or revoked key gets bad_previous, so ask again without it.
            One that is cut, altered or of another subject gets bad_request.
          type: string
          minLength: 1
        trigger: {$ref: '#/components/schemas/Trigger'}
        network: {$ref: '#/components/schemas/Network'}
        patience_ms:
          description: >-
            Lets verifiers go on probing for up to so long, until the key is proven within near_km. That takes jitter off the
            bound. It is 0, or from 100 to 2000. It does not go with data, and has no effect before cluster version 4.
          type: integer
          minimum: 0
          maximum: 2000
        max_tcp_gap_ms:
          description: >-
            Has verifiers time TCP as well as the key, and gives the doubt tcp_gap unless the gap is shown to be at most this.
            It is only for provers that use WebSocket, as browsers do. It needs near_km and cluster version 4.
          type: integer
          minimum: 1
          maximum: 10000
        subject:
          description: The tenant's name for whoever is checked. The limit is in bytes of UTF-8.
          type: string
          minLength: 1
          maxLength: 128
        subject_key: {$ref: '#/components/schemas/SubjectKey'}
        hint:
          description: Where the subject is thought to be. It steers only which verifiers are picked.
          $ref: '#/components/schemas/Point'
        expect_address:
          description: 'If set, it must hold the address that each verifier sees. Without it, they must all see the same one.'
          $ref: '#/components/schemas/Addresses'
        near_km:
          description: Gives the verdict a decision. near needs the key to be proven within this distance of the region.
          type: number
          minimum: 0
          maximum: 20000
        device:
          description: 'Needs near_km. Its position also serves as the hint, unless the ask has one.'
          $ref: '#/components/schemas/DevicePosition'
        reference: {$ref: '#/components/schemas/Reference'}
        fresh_seconds:
          description: Shortens how long after the challenge's issue its verdict is fresh. It never lengthens the tenant's setting.
          type: integer
          minimum: 1
        context:
          description: 'Comes back in the verdict, and ties it to one purpose. The limit is in bytes of UTF-8.'
          type: string
          maxLength: 256
        policy: {$ref: '#/components/schemas/Policy'}
        data:
          description: If set, each timed answer must come from the data that has this commitment.
          $ref: '#/components/schemas/Commitment'
        prepared:
          description: Verifiers that the subject has connected to. They steer only which are picked.
          type: array
          items: {type: string}
          maxItems: 8
        after:
          description: >-
            Asks for a second look, aimed by a check that had no hint, while that is being submitted. Most are refused
            with no_second_look. The region and the subject's key must be the same, and there may be no hint or device.
          $ref: '#/components/schemas/FirstLook'
    AuditPage:
      description: 'A run of a tenant''s verdicts, in the order that they were saved.'
      type: object
      required: [verdicts, next, more]
      properties:
        verdicts: {type: array, items: {$ref: '#/components/schemas/Verdict'}}
        next: {type: integer, format: int64, minimum: 0, description: The cursor for the following page.}
        more: {type: boolean, description: Says that the following page is worth reading at once.}
    Cause:
      description: Why a server is in its state.
      type: string
      enum: [not_at_site, too_far, slower_than_usual, verifiers_unreachable, address_mismatch, two_places, shared_address,
        data_not_proven, slow_answers, flagged_before_edit, fits_site, rechecking, disputed, service_outage, new, no_key, never_checked, stopped]
    Challenge:
      description: All that a prover needs to be measured and to submit.
      type: object
      required: [challenge, token, subject_key, expires_at, verifiers]
      properties:
        region: {type: string, description: 'The one that was chosen, if the ask listed several.'}
        patience_ms: {type: integer, description: 'The verifiers may probe for so long. Once two have reported a round trip within their needed_us, a prover should stop the others.'}
        challenge: {$ref: '#/components/schemas/ChallengeID'}
        token: {type: string, description: 'Lets its bearer submit. It travels only over TLS, and never to a verifier.'}
        subject_key: {$ref: '#/components/schemas/SubjectKey'}
        expires_at: {type: string, format: date-time}
        verifiers: {type: array, items: {$ref: '#/components/schemas/Target'}, minItems: 1, maxItems: 8}
        expect_address:
          description: The ask's, as prefixes. A prover must not use a connection that it has kept from another address.
          type: array
          items: {type: string}
        data:
          description: The ask's commitment, if it had one.
          $ref: '#/components/schemas/Commitment'
        fresh_seconds:
          description: Present if the ask wanted its verdict fresh for longer than the tenant's setting allows. It is that limit.
          type: integer
    ChallengeID:
      type: string
      pattern: '^[0-9a-f]{48}$'
    ChallengeResult:
      description: What one item of a batch would have got alone. It has one member.
      type: object
      minProperties: 1
      maxProperties: 1
      properties:
        ok: {$ref: '#/components/schemas/Challenge'}
        problem: {$ref: '#/components/schemas/Problem'}
    Circle:
      description: Everywhere within radius_km of centre.
      type: object
      required: [centre, radius_km]
      properties:
        centre: {$ref: '#/components/schemas/Point'}
        radius_km: {type: number}
    Claims:
      description: The payload of a verdict's token. All of it comes from the saved record.
      type: object
      required: [challenge, tenant, seq, region, outcome, reason, anchored, iss, sub, subject_key, context, iat, exp,
        saved_ms, region_hash, speed, picked, counted, evidence_hash, chain]
      properties:
        challenge: {$ref: '#/components/schemas/ChallengeID'}
        tenant: {type: string}
        seq:
          description: 'Numbers the tenant''s verdicts from 1, in the order that they were saved. So that no number is used twice, they jump to 10^15 or more after a restore, a force or a restart of most replicas.'
          type: integer
          format: int64
          minimum: 0
        region: {type: string}
        outcome: {$ref: '#/components/schemas/Outcome'}
        reason: {$ref: '#/components/schemas/Reason'}
        rule:
          description: >-
            The version of the rules that it was judged by. That is now 7 if it has travel, a decision with zones or a report with bad_answers,
            or else 6 if a report carries its answers, or else 5 if it has a device, and otherwise 3. It is absent in the first, whose figures hold neither
            against copies of a key nor against a lying verifier.
          type: integer
        waived:
          description: The protections that the ask went without. The figures go without them too.
          type: array
          items: {$ref: '#/components/schemas/Waiver'}
        within:
          description: >-
            Holds a holder of the subject's key. It is absent with too few reports for the policy, or if the reason is
            discs_disagree or address_mismatch.
          $ref: '#/components/schemas/Circle'
        max_km_outside:
          description: A holder of the key was at most this far from the region. It comes with within.
          type: number
        min_km_inside:
          description: A holder of the key was at least this far inside the border. It comes with CONFIRMED.
          type: number
        addresses:
          description: 'Where the verifiers saw the answers come from, each once. They need two valid reports.'
          type: array
          items: {type: string}
        anchored: {type: boolean, description: Says that one verifier's disc lies wholly inside the region.}
        decision: {$ref: '#/components/schemas/Decision'}
        doubt: {$ref: '#/components/schemas/Doubt'}
        doubts: {$ref: '#/components/schemas/Doubts'}
        near_km: {type: number, description: The ask's.}
        device: {$ref: '#/components/schemas/StatedDevice'}
        reference: {$ref: '#/components/schemas/Reference'}
        trigger: {$ref: '#/components/schemas/Trigger'}
        network: {$ref: '#/components/schemas/Network'}
        patience_ms: {type: integer, description: "The ask's, rounded down to 100 ms."}
        max_tcp_gap_ms: {type: integer, description: The ask's.}
        tcp_gap_ms: {$ref: '#/components/schemas/TCPGap'}
        zones: {$ref: '#/components/schemas/ZoneFinding'}
        travel: {$ref: '#/components/schemas/Travel'}
        recheck: {$ref: '#/components/schemas/Recheck'}
        life_seconds: {$ref: '#/components/schemas/LifeSeconds'}
        iss: {type: string, const: regioncheck}
        sub: {type: string, description: The subject.}
        subject_key: {$ref: '#/components/schemas/SubjectKey'}
        context: {type: string}
        iat: {type: integer, format: int64, description: 'When the challenge was issued, in Unix seconds.'}
        exp: {type: integer, format: int64, description: 'When the verdict stops being fresh, in Unix seconds.'}
        saved_ms:
          description: 'The ledger''s time when it saved the verdict, in Unix milliseconds.'
          type: integer
          format: int64
        region_hash: {$ref: '#/components/schemas/Hash'}
        policy: {$ref: '#/components/schemas/Policy'}
        speed:
          description: 'The signal speed assumed, in km per ms. Below 205 is a lab, and proves nothing.'
          type: number
        picked: {type: integer, description: How many verifiers were picked.}
        counted: {type: integer, description: How many of their reports counted.}
        evidence_hash: {$ref: '#/components/schemas/Hash', description: The SHA-256 of the evidence's record.}
        chain:
          description: The tenant's hash chain up to and including this verdict.
          $ref: '#/components/schemas/Hash'
        proof: {$ref: '#/components/schemas/Proof'}
        data:
          description: The commitment, if the proof is data.
          $ref: '#/components/schemas/Commitment'
    Code:
      description: >-
        The kind of problem. Codes are stable. overloaded, subject_limit, no_coverage and unavailable are retry-later.
      type: string
      enum: [bad_request, bad_subject_key, bad_token, bad_report, bad_region, unauthorized, forbidden, not_found,
        unknown_region, method_not_allowed, conflict, challenge_expired, verdict_set_aside, too_large, wrong_media_type,
        slow_body, no_second_look, outside_regions, bad_previous, not_due, overloaded, subject_limit, no_coverage, unavailable]
    CoordinatorStatus:
      description: The state of one coordinator.
      type: object
      required: [name, address, ready, safe_to_stop]
      properties:
        name: {type: string}
        address: {type: string}
        version: {type: string}
        ready: {type: boolean}
        problem: {type: string, description: Says why it is not ready.}
        safe_to_stop: {type: boolean}
    Commitment:
      description: Names one version of a server's data. `regioncheck data commit` prints it.
      type: string
      pattern: '^data1:[A-Za-z0-9_-]{43}$'
    Decision:
      description: >-
        What the verdict and the ask's device show together. It comes with near_km. near rests on the device's own
        position, and is never CONFIRMED. From rule 5 on, a CONFIRMED whose device or travel speaks against it is neither.
      type: string
      enum: [confirmed, near, neither]
    Doubt:
      description: 'The cause of neither, and absent with near. With confirmed it is no_device or device_vague, or before rule 5 any about the device or travel.'
      type: string
      enum: [other_address, unmeasured, too_far, tcp_gap, in_zone, impossible_travel, device_flagged, device_stale, no_device,
        device_outside, device_vague, device_contradicted, zones_unproven]
    Doubts:
      description: All that hold, in their order, so doubt is among them. They come with rule 5, and with any ask that needed cluster version 4.
      type: array
      items: {$ref: '#/components/schemas/Doubt'}
    TCPGap:
      description: >-
        By how many ms the key's round trip was longer than TCP's own, at the verifier where that was second least. A proxy
        that ends the connection leaves such a gap, and so do jitter and a slow key. A small one does not show that there is
        no tunnel. It needs an ask with max_tcp_gap_ms, and two valid reports over WebSocket.
      type: number
    Network:
      description: >-
        The kind of link behind the subject's address. It is the tenant's word, and changes nothing else in a verdict.
        cable is also for DSL, and for a home whose kind of line is not known. It needs cluster version 4.
      type: string
      enum: [fibre, cable, mobile, satellite, business, hosting]
    DeviceFlag:
      description: Something that a platform knows against its own position. Any gives the doubt device_flagged.
      type: string
      enum: [mocked, emulator, rooted, tampered, remote_control]
    Trigger:
      description: Why a check was made. It is the tenant's word, and changes nothing else in a verdict.
      type: string
      enum: [sign_in, action, timer, address_change, movement, retry]
    Recheck:
      description: A region's rule for how long a verdict is fresh. It only ever shortens the tenant's setting.
      type: object
      additionalProperties: false
      properties:
        speed_kmh:
          description: Ends a verdict's life when the subject could have reached the border or a zone at this speed.
          type: number
          minimum: 0
          maximum: 1200
        max_seconds: {type: integer, minimum: 0, maximum: 86400, description: The longest life.}
    LifeSeconds:
      description: >-
        How long after iat the verdict is fresh. It comes with trigger, zones, travel, recheck, a device's date or flags, or rule 5.
        It overrules exp, but only for a reader that weighs all of those. Where another would wrongly take the verdict, exp is 1.
      type: integer
      format: int64
    Origin:
      description: Where an earlier verdict put its subject.
      type: object
      required: [challenge, iat]
      properties:
        challenge: {$ref: '#/components/schemas/ChallengeID'}
        iat: {type: integer, format: int64}
        within: {$ref: '#/components/schemas/Circle'}
        timed_in:
          description: >-
            A still earlier verdict that timing had placed more closely, from rule 4 on. `within` is then that one's, grown at 1,200 km/h until `iat`.
            From rule 5 on it may instead be a later CONFIRMED that was refused for its travel. `iat` and `within` are then that one's, and `device` has grown until then.
          $ref: '#/components/schemas/ChallengeID'
        device:
          description: 'Its device''s position and accuracy, unless that was stale or contradicted.'
          $ref: '#/components/schemas/Circle'
        device_age_seconds: {type: integer, format: int64, description: 'That device''s age_seconds, from rule 4 on.'}
    Travel:
      description: Compares a verdict with its ask's previous one, if that is recent enough to rule any place out.
      type: object
      required: [from, km, seconds, impossible]
      properties:
        from:
          description: >-
            That verdict or one before it. From rule 7 on, it is the one from which the journey takes the greatest speed.
            In the feed, a key that is held to regions gets no place, no others, and a km of 0.
          $ref: '#/components/schemas/Origin'
        others:
          description: The rest of the earlier verdicts that were compared, from rule 7 on. Each rules out some place that no other does.
          type: array
          maxItems: 11
          items: {$ref: '#/components/schemas/Origin'}
        km: {type: number, description: The least distance between from and this verdict.}
        seconds: {type: integer, format: int64, description: The most time that can have passed.}
        impossible: {type: boolean, description: 'It takes more than 1,200 km/h.'}
        clears_at: {type: integer, format: int64, description: 'From when, in Unix seconds, a check that found the same places would not be impossible. It needs rule 5.'}
    Clearance:
      description: >-
        proven_clear is shown by timing, with the protections of CONFIRMED. device_clear is only the device's word, which a
        gate takes only if told to. inside is by either.
      type: string
      enum: [proven_clear, device_clear, inside, unknown]
    ZoneFinding:
      description: What a verdict says of its region's exclusion zones. Its outcome takes no notice of them.
      type: object
      required: [hash, status]
      properties:
        hash:
          description: The version of the zones. It is no part of region_hash.
          $ref: '#/components/schemas/Hash'
        status: {$ref: '#/components/schemas/Clearance'}
        name: {type: string, description: 'The zone''s, with inside.'}
        km_clear: {type: number, description: 'The least distance to any zone, on the word of whatever status names.'}
        by_device: {type: boolean, description: The ask's zones_by_device.}
    DevicePosition:
      description: What the subject's own location check says. The service cannot check it, and takes the tenant's word.
      type: object
      additionalProperties: false
      required: [position, accuracy_km]
      properties:
        position: {$ref: '#/components/schemas/Point'}
        accuracy_km: {type: number, exclusiveMinimum: 0, maximum: 20016, description: How far from the position the device may be.}
        measured_at:
          description: When the position was measured. More than 120 s from the challenge's issue gives the doubt device_stale.
          type: string
          format: date-time
        flags: {type: array, items: {$ref: '#/components/schemas/DeviceFlag'}}
    StatedDevice:
      description: 'An ask''s device, as its verdict gives it.'
      type: object
      required: [position, accuracy_km, km_inside, stated_by]
      properties:
        position: {$ref: '#/components/schemas/Point'}
        accuracy_km: {type: number}
        measured_at: {type: string, format: date-time}
        flags: {type: array, items: {$ref: '#/components/schemas/DeviceFlag'}}
        age_seconds: {type: integer, format: int64, description: 'From measured_at to the challenge''s issue, rounded away from zero, or before rule 4 up.'}
        km_inside:
          description: 'How far the position is inside the border, rounded down to a metre. It is zero or less outside.'
          type: number
        excluded: {type: boolean, description: 'The discs of two valid reports each miss the position and its accuracy, from rule 5 on. It gives the doubt device_contradicted.'}
        stated_by: {type: string, const: tenant, description: A reminder that the position was not measured.}
    Reference:
      description: What the tenant's other location check said. It changes nothing in a verdict, and is kept for comparison.
      type: string
      enum: [pass, fail]
    Discard:
      description: Why a picked verifier did not count. Only a too_slow report still bounds where the subject can be.
      type: string
      enum: [missing, bad_signature, down, restarted, paused, revoked, set_aside, clock_jumped, too_few_answers,
        too_slow, no_data, not_called, late, bad_answers]
    Readiness:
      type: object
      additionalProperties: false
      required: [load]
      properties:
        load: {type: number, minimum: 0, maximum: 1, description: The share of its cores that the coordinator has lately used.}
    Coordinators:
      type: object
      additionalProperties: false
      required: [urls]
      properties:
        urls: {type: array, items: {type: string}, description: 'One for each coordinator, running or not.'}
    Done:
      description: An empty object.
      type: object
    Endorsements:
      description: 'An audit key''s signatures, by signing key id.'
      type: object
      additionalProperties: false
      required: [audit_key, signatures]
      properties:
        audit_key: {$ref: '#/components/schemas/PublicKey'}
        signatures: {type: object, additionalProperties: {type: string, contentEncoding: base64}}
    Enrolment:
      description: What came of enrolling a list of servers.
      type: object
      required: [added, changed, unchanged, keyless]
      properties:
        added: {type: integer}
        changed: {type: integer}
        unchanged: {type: integer}
        keyless: {type: integer, description: Counts the listed servers that have yet to join.}
        ignored_columns: {type: array, items: {type: string}, description: Those of a CSV file that mean nothing here.}
    Evidence:
      description: What a verdict rests on.
      type: object
      required: [measurements, record]
      properties:
        measurements:
          description: Lists every picked verifier.
          type: array
          items: {$ref: '#/components/schemas/Measurement'}
        record:
          description: >-
            The verdict as the ledger stores it: the challenge, the signed reports, what was known of each verifier's
            health, and the judgement.
          type: string
          contentEncoding: base64
    FeedPage:
      description: What is new since a cursor.
      type: object
      required: [erasures, verdicts, cursor, more]
      properties:
        erasures:
          description: 'They apply to verdicts of earlier pages. They are the whole tenant''s, so most may match nothing.'
          type: array
          items: {$ref: '#/components/schemas/FeedErasure'}
        verdicts: {type: array, items: {$ref: '#/components/schemas/FeedVerdict'}}
        cursor: {type: string, description: 'Opaque. It never expires, and works at any coordinator.'}
        more: {type: boolean, description: Says that the following page is worth reading at once.}
    FeedVerdict:
      description: 'What a verdict''s token says. If its subject has already been erased, it has only redacted.'
      type: object
      properties:
        subject_ref: {type: string, description: Stands for the subject in an erasure.}
        claims: {$ref: '#/components/schemas/Claims'}
        redacted: {$ref: '#/components/schemas/Verdict'}
    ExtractPage:
      description: The next records of an extract.
      type: object
      required: [records, manifest, more]
      properties:
        records: {type: array, items: {$ref: '#/components/schemas/Record'}}
        manifest: {type: string, description: 'A JWT (EdDSA, typ regioncheck-manifest+jwt) whose payload is ManifestClaims.'}
        more: {type: boolean}
    ManifestClaims:
      description: The service's signed word for which verdicts of a log match a selection.
      type: object
      required: [iss, tenant, after, up_to, size, root, next, count, complete]
      properties:
        iss: {type: string, const: regioncheck}
        tenant: {type: string}
        subject: {type: string}
        region: {type: string}
        context: {type: string}
        label: {type: string, description: 'With one, the type is regioncheck-label-manifest+jwt, and erased is up_to.'}
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
        after: {type: integer, format: int64, minimum: 0}
        up_to: {type: integer, format: int64, minimum: 0}
        size: {type: integer, format: int64, minimum: 0, description: That of the log's tree at up_to.}
        root: {type: string, description: That of the same tree.}
        begun_ms: {type: integer, format: int64, description: The ledger's time when the search began.}
        next: {type: integer, format: int64, minimum: 0, description: The last seq that has been searched.}
        count: {type: integer, format: int64, minimum: 0}
        digest:
          description: For each match in turn, the SHA-256 of the digest so far and then its chain, all as hexadecimal text. It begins empty.
          type: string
        complete: {type: boolean, description: The search has ended. Only then are expired and erased given.}
        expired: {type: integer, format: int64, minimum: 0, description: The last verdict that has passed the retention period.}
        erased: {type: integer, format: int64, minimum: 0, description: The last verdict that an erasure may hide from this search.}
    FeedErasure:
      description: >-
        Tells a reader to erase the verdicts that have this subject_ref and a seq of at most up_to. It also covers those with
        a seq of at most lost_up_to and a saved_ms below kept_from_ms.
      type: object
      required: [id, subject_ref, up_to, at]
      properties:
        id: {type: string}
        subject_ref: {type: string, description: 'A keyed hash, so it names the subject only to a reader who has had one of their verdicts.'}
        up_to: {type: integer, format: int64, minimum: 0}
        at: {type: string, format: date-time}
        lost_up_to: {type: integer, format: int64, minimum: 0, description: 'Set under a least age, if verdicts that the reader may have are expired, or were lost in a recovery.'}
        kept_from_ms: {type: integer, format: int64}
    FleetJoin:
      description: An agent's request to enrol its key. It is safe to repeat.
      type: object
      additionalProperties: false
      required: [token, tenant, name, key]
      properties:
        token: {type: string}
        tenant: {type: string}
        name: {type: string}
        key: {$ref: '#/components/schemas/PublicKey'}
    FleetReport:
      description: Covers the verdicts saved from from until just before to.
      type: object
      required: [tenant, from, to, more, servers]
      properties:
        tenant: {type: string}
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
        more:
          description: 'Says that to is short of what was asked for, and the next report should start there.'
          type: boolean
        servers: {type: array, items: {$ref: '#/components/schemas/ServerReport'}}
    FleetStatus:
      description: The state of a tenant's servers.
      type: object
      required: [tenant, at, seq, states, flagged, sites, servers, outages]
      properties:
        tenant: {type: string}
        label: {type: string, description: Set if it has only the servers with that.}
        at: {type: string, format: date-time}
        seq:
          description: The last of the tenant's verdicts that it takes into account. With a label it is 0.
          type: integer
          format: int64
          minimum: 0
        states: {type: object, propertyNames: {$ref: '#/components/schemas/ServerState'}, additionalProperties: {type: integer}}
        flagged: {type: integer}
        sites: {type: array, items: {$ref: '#/components/schemas/SiteStatus'}}
        servers: {type: array, items: {$ref: '#/components/schemas/ServerStatus'}}
        next: {type: string, description: Set if more servers match than this page has.}
        proved_data: {type: integer, description: 'The confirmed servers that proved their data, and not only a key.'}
        outages:
          description: The service's own that are still going on.
          type: array
          items: {$ref: '#/components/schemas/Outage'}
    FleetToken:
      description: A join token. Secret is given only when it is made.
      type: object
      required: [id, uses_left, expires_at]
      properties:
        id: {type: string}
        placement: {$ref: '#/components/schemas/Placement'}
        uses_left: {type: integer}
        expires_at: {type: string, format: date-time}
        secret: {type: string}
    Hash:
      description: SHA-256, in hexadecimal.
      type: string
      pattern: '^[0-9a-f]{64}$'
    ChangeKind:
      description: What was changed.
      type: string
      enum: [region, api_key, server, join_token, tenant, erasure, hold, least_age, zones, recheck, reading]
    Change:
      description: One change, and who made it.
      type: object
      required: [seq, at, by, kind, name]
      properties:
        seq: {type: integer, format: int64, minimum: 1, description: Counts the tenant's changes. Those to shared regions are counted apart.}
        tenant: {type: string, description: Absent for a region that all tenants share.}
        at: {type: string, format: date-time}
        by: {$ref: '#/components/schemas/Actor'}
        kind: {$ref: '#/components/schemas/ChangeKind'}
        name: {type: string, description: 'That of the thing, or the id of a key or token.'}
        before: {type: object, description: Absent if it was added.}
        after: {type: object, description: Absent if it was removed.}
    Actor:
      description: Who made a change. It is empty if the service did so by itself.
      type: object
      properties:
        api_key: {type: string, description: The key's id.}
        label: {type: string, description: The key's label.}
        operator: {type: boolean, description: Says that the key is not the tenant's own.}
        join_token: {type: string, description: The id of the token with which a server enrolled itself.}
    ChangePage:
      description: A run of changes.
      type: object
      required: [changes, next, more]
      properties:
        changes: {type: array, items: {$ref: '#/components/schemas/Change'}}
        next: {type: integer, format: int64, minimum: 0, description: The cursor for the following page.}
        more: {type: boolean}
    SetAside:
      description: A verdict that is set aside. A client may have been given it, another for its challenge, or none.
      type: object
      required: [challenge, subject, region, outcome, reason, proposed_at, evidence]
      properties:
        challenge: {type: string}
        subject: {type: string}
        region: {type: string}
        outcome: {$ref: '#/components/schemas/Outcome'}
        reason: {$ref: '#/components/schemas/Reason'}
        waived: {type: array, items: {$ref: '#/components/schemas/Waiver'}}
        proposed_at: {type: string, format: date-time}
        evidence: {$ref: '#/components/schemas/Evidence'}
    SetAsidePage:
      description: A run of verdicts that are set aside, in no useful order.
      type: object
      required: [verdicts]
      properties:
        verdicts: {type: array, items: {$ref: '#/components/schemas/SetAside'}}
        next: {type: string, description: The cursor for the following page. It is absent on the last.}
    TreeHash:
      description: A hash of the Merkle tree, as in RFC 6962, in base64.
      type: string
      pattern: '^[A-Za-z0-9+/]{43}=$'
    Checkpoint:
      description: The signed Merkle tree of a tenant's log.
      type: object
      required: [size, root, note, verifier_key, head]
      properties:
        size: {type: integer, format: int64, minimum: 0, description: 'Counts the verdicts from the first. It differs from the last seq once that has jumped.'}
        root: {$ref: '#/components/schemas/TreeHash'}
        note: {type: string, description: 'The signed note, in the form of c2sp.org/tlog-checkpoint.'}
        verifier_key: {type: string, description: The signing key in the form that tools for signed notes take.}
        head: {$ref: '#/components/schemas/Head'}
    Inclusion:
      description: Proves that a verdict is in a tree.
      type: object
      required: [index, previous_chain, hashes]
      properties:
        index: {type: integer, format: int64, minimum: 0, description: Counts the verdicts before it.}
        previous_chain: {$ref: '#/components/schemas/Hash'}
        hashes: {type: array, items: {$ref: '#/components/schemas/TreeHash'}}
    Consistency:
      description: Proves that the tree of one size begins with the tree of an old size.
      type: object
      required: [old, size, hashes]
      properties:
        old: {type: integer, format: int64, minimum: 0}
        size: {type: integer, format: int64, minimum: 0}
        hashes: {type: array, items: {$ref: '#/components/schemas/TreeHash'}}
    Frontier:
      description: The hashes of a tree's whole subtrees, from the left.
      type: object
      required: [size, hashes]
      properties:
        size: {type: integer, format: int64, minimum: 0}
        hashes: {type: array, items: {$ref: '#/components/schemas/TreeHash'}}
    Head:
      description: Where a tenant's log ended when it was read.
      type: object
      required: [iss, tenant, seq, chain, read_ms, token]
      properties:
        iss: {type: string, const: regioncheck}
        tenant: {type: string}
        seq: {type: integer, format: int64, minimum: 0, description: '0 if the log is empty.'}
        chain: {$ref: '#/components/schemas/Hash'}
        read_ms:
          description: 'The ledger''s time at the read, in Unix milliseconds. No later verdict is saved earlier, unless the clocks are set back.'
          type: integer
          format: int64
        token: {type: string, description: 'A JWT (EdDSA, typ regioncheck-head+jwt) whose payload is HeadClaims.'}
        expired:
          description: The last verdict that has passed the tenant's retention period. The log now starts after it.
          type: integer
          format: int64
        expired_chain: {$ref: '#/components/schemas/Hash'}
    NewErasure:
      type: object
      additionalProperties: false
      required: [subject]
      properties:
        subject: {type: string, minLength: 1}
    Erasure:
      description: An erasure that has been made. It does not name its subject.
      type: object
      required: [id, tenant, up_to, at, by, verdicts, kept]
      properties:
        id: {type: string}
        tenant: {type: string}
        up_to: {type: integer, format: int64, description: The tenant's last verdict that was old enough at the time. Later ones are whole.}
        at: {type: string, format: date-time}
        by: {type: string, description: The id of the API key that asked for it.}
        verdicts: {type: integer, format: int64, minimum: 0, description: How many it redacted.}
        kept: {type: integer, format: int64, minimum: 0, description: How many of the subject's were below the least age.}
        at_least: {type: boolean, description: The count did not reach the oldest verdict. The erasure does.}
    ErasureState:
      description: An erasure, and how far it has come.
      type: object
      required: [id, tenant, up_to, at, by, verdicts, kept, purged]
      properties:
        id: {type: string}
        tenant: {type: string}
        up_to: {type: integer, format: int64, description: The tenant's last verdict that was old enough at the time. Later ones are whole.}
        at: {type: string, format: date-time}
        by: {type: string, description: The id of the API key that asked for it.}
        verdicts: {type: integer, format: int64, minimum: 0, description: How many it redacted.}
        kept: {type: integer, format: int64, minimum: 0, description: How many of the subject's were below the least age.}
        at_least: {type: boolean, description: The count did not reach the oldest verdict. The erasure does.}
        purged: {type: boolean, description: Every replica has taken the data off its disk and out of the archive and its backup. It is false while one does not answer or none leads. With an archive it takes at least 15 minutes.}
    NewHold:
      description: Asks to keep a subject from being erased.
      type: object
      additionalProperties: false
      required: [subject]
      properties:
        subject: {type: string, minLength: 1}
        label: {type: string, maxLength: 200, description: 'What the hold is for. It is kept for ever, so it should not name the subject.'}
    Hold:
      description: Keeps one subject from erasure and all the tenant's verdicts from expiry. It does not name its subject.
      type: object
      required: [id, at]
      properties:
        id: {type: string}
        label: {type: string}
        at: {type: string, format: date-time}
    Holds:
      description: What keeps a tenant's verdicts from erasure.
      type: object
      required: [least_age_days, holds]
      properties:
        least_age_days: {type: integer, minimum: 0}
        holds: {type: array, items: {$ref: '#/components/schemas/Hold'}}
    LeastAge:
      description: How old a verdict must be before an erasure covers it.
      type: object
      additionalProperties: false
      required: [days]
      properties:
        days: {type: integer, minimum: 0, maximum: 36600}
    Redaction:
      description: When and by whom a verdict's subject was erased.
      type: object
      required: [at, by, token]
      properties:
        at: {type: string, format: date-time}
        by: {type: string, description: The id of the API key that asked for it.}
        token: {type: string, description: 'A JWT (EdDSA, typ regioncheck-redaction+jwt) whose payload is RedactionClaims. No gate accepts it.'}
    RedactionClaims:
      description: The service's word for what a redacted verdict said.
      type: object
      required: [iss, challenge, tenant, seq, region, outcome, saved_ms, evidence_hash, chain, redacted_ms, redacted_by]
      properties:
        iss: {type: string, const: regioncheck}
        challenge: {$ref: '#/components/schemas/ChallengeID'}
        tenant: {type: string}
        seq: {type: integer, format: int64}
        region: {type: string}
        outcome: {$ref: '#/components/schemas/Outcome'}
        saved_ms: {type: integer, format: int64}
        evidence_hash: {$ref: '#/components/schemas/Hash', description: The SHA-256 of the record before it was redacted.}
        chain: {$ref: '#/components/schemas/Hash'}
        redacted_ms: {type: integer, format: int64}
        redacted_by: {type: string}
    HeadClaims:
      description: The signed contents of a Head.
      type: object
      required: [iss, tenant, seq, chain, read_ms]
      properties:
        iss: {type: string, const: regioncheck}
        tenant: {type: string}
        seq: {type: integer, format: int64, minimum: 0, description: '0 if the log is empty.'}
        chain: {$ref: '#/components/schemas/Hash'}
        read_ms:
          description: 'The ledger''s time at the read, in Unix milliseconds. No later verdict is saved earlier, unless the clocks are set back.'
          type: integer
          format: int64
        expired:
          description: The last verdict that has passed the tenant's retention period. The log now starts after it.
          type: integer
          format: int64
        expired_chain: {$ref: '#/components/schemas/Hash'}
    Drop:
      description: A region's expected share of confirmations on fibre, from 0 to 1, with some verifiers and without them.
      type: object
      required: [region, of, before, after]
      properties:
        region: {type: string}
        of: {type: string, description: 'What the shares are of. The service says area; the command line also says people.'}
        before: {type: number}
        after: {type: number}
    Proposal:
      description: A change to the cluster, for its Impact to be judged.
      type: object
      additionalProperties: false
      properties:
        in_turn:
          description: The replicas in `stop` are removed one at a time, in that order, and do not stop together.
          type: boolean
        stop: {type: array, items: {type: string}, description: 'The nodes that would stop, or be removed. Coordinators are judged as removed.'}
        run:
          description: 'Nodes, new or not, that would work as described.'
          type: array
          items: {$ref: '#/components/schemas/NodeSpec'}
    Impact:
      description: 'What stopping some nodes together, or another Proposal, would do.'
      type: object
      required: [nodes, safe, reasons, unsurrounded, unanchored, drops]
      properties:
        drops:
          description: Other regions, which would lose over a tenth of their confirmed share.
          type: array
          items: {$ref: '#/components/schemas/Drop'}
        nodes: {type: array, items: {type: string}}
        safe: {type: boolean, description: Says that the service would carry on for every region that it serves now.}
        reasons: {type: array, items: {type: string}, description: Say why it is not safe.}
        unanchored:
          description: The regions that would lose their last verifier inside.
          type: array
          items: {type: string}
        unsurrounded:
          description: The regions that would stop being surrounded. A tenant's own is TENANT/NAME.
          type: array
          items: {type: string}
    InService:
      description: What new challenges are picked from.
      type: object
      required: [speed, verifiers]
      properties:
        speed: {type: number, description: 'The signal speed that the judge assumes, in km per ms.'}
        verifiers: {type: array, items: {$ref: '#/components/schemas/Listing'}}
    Invitation:
      description: Asks for a token with which one machine can join.
      type: object
      additionalProperties: false
      required: [node]
      properties:
        node: {$ref: '#/components/schemas/NodeSpec'}
        replace:
          description: 'Lets the machine take the place of the node of that name, whose keys are then revoked.'
          type: boolean
        force: {type: boolean, description: Lets it replace a replica that the ledger cannot do without.}
        life_seconds: {type: integer, minimum: 0, maximum: 86400, description: '0 means 15 minutes.'}
    OpenInvitation:
      description: A node's join token that still works.
      type: object
      required: [node, expires_at]
      properties:
        node: {$ref: '#/components/schemas/NodeSpec'}
        replace: {type: boolean}
        expires_at: {type: string, format: date-time}
        by: {type: string, description: The id of the API key that made it.}
    NodeTrouble:
      description: 'Why a running node may not obey a revocation, renew its certificate or date verdicts rightly.'
      type: object
      required: [node, problem]
      properties:
        node: {type: string}
        problem: {type: string}
    JWK:
      description: 'One Ed25519 public key, in the form of RFC 8037.'
      type: object
      required: [kty, crv, alg, use, kid, x, endorsement]
      properties:
        kty: {type: string}
        crv: {type: string}
        alg: {type: string}
        use: {type: string}
        kid: {type: string}
        x: {type: string}
        endorsement:
          description: 'The audit key''s signature of "regioncheck signing key v1", a zero byte and the key.'
          type: string
          contentEncoding: base64
    JWKS:
      description: 'The set of keys that verdicts are signed with, in the form of RFC 7517.'
      type: object
      required: [keys, audit_key]
      properties:
        keys: {type: array, items: {$ref: '#/components/schemas/JWK'}}
        audit_key:
          description: >-
            The key that endorses them, as "ed25519:" and unpadded base64url. An auditor gets it from the operator and
            pins it, and does not take it from here.
          $ref: '#/components/schemas/PublicKey'
    JoinToken:
      description: Answers an Invitation. It can be used once.
      type: object
      required: [node, token, expires_at]
      properties:
        node: {$ref: '#/components/schemas/NodeSpec'}
        token: {type: string}
        expires_at: {type: string, format: date-time}
    Key:
      description: What may be known of a shared key.
      type: object
      required: [id, kind, state, created_at]
      properties:
        id: {type: string}
        kind: {$ref: '#/components/schemas/KeyKind'}
        state: {$ref: '#/components/schemas/KeyState'}
        created_at: {type: string, format: date-time}
        public:
          description: 'A signing key''s public half, or an authority''s certificate in DER.'
          type: string
          contentEncoding: base64
        endorsement: {type: string, contentEncoding: base64, description: As in JWK.}
    KeyKind:
      type: string
      enum: [sealing, signing, authority]
    KeyState:
      type: string
      enum: [staged, active, retired, revoked]
    Keyring:
      description: Describes the shared keys.
      type: object
      required: [audit_key, keys]
      properties:
        audit_key: {$ref: '#/components/schemas/PublicKey', description: 'Endorses the signing keys, as in JWKS.'}
        keys: {type: array, items: {$ref: '#/components/schemas/Key'}}
        recovery_key: {type: string, description: 'The id of the recovery key, if the cluster has one.'}
    Labels:
      description: Name the groups that a server is in, such as a customer's. A statement covers one. If absent, it keeps those that it has. A join token can give 16.
      type: array
      maxItems: 10000
      items: {$ref: '#/components/schemas/Name'}
    Listing:
      description: Ties a verifier's report key to its position. A new key or position is a new listing.
      type: object
      required: [verifier, metro, position, error_km, key]
      properties:
        verifier: {type: string}
        metro: {type: string}
        position: {$ref: '#/components/schemas/Point'}
        error_km: {type: number}
        key: {$ref: '#/components/schemas/PublicKey'}
    ListingRecord:
      description: A listing with its id and its history.
      type: object
      required: [id, verifier, metro, position, error_km, key, created_at]
      properties:
        id: {type: string}
        verifier: {type: string}
        metro: {type: string}
        position: {$ref: '#/components/schemas/Point'}
        error_km: {type: number}
        key: {$ref: '#/components/schemas/PublicKey'}
        created_at: {type: string, format: date-time}
        revoked_at: {type: string, format: date-time}
    Measurement:
      description: One picked verifier's part in a verdict.
      type: object
      required: [verifier, listing, counted]
      properties:
        verifier: {type: string}
        listing: {type: string, description: The id of the verifier's listing at the time.}
        counted: {type: boolean}
        reason: {$ref: '#/components/schemas/Discard'}
        tcp_us: {type: integer, format: int64, description: 'The least round trip that TCP measured on its connection, if that was asked for.'}
        rtt_us:
          description: 'Rounded up. It, radius_km and address are given for a valid report.'
          type: integer
          format: int64
        radius_km: {type: number}
        address: {type: string}
        report:
          description: 'The verifier''s signed report, as it was submitted.'
          type: string
          contentEncoding: base64
    Name:
      type: string
      pattern: '^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$'
    NewAPIKey:
      description: Asks for an API key.
      type: object
      additionalProperties: false
      required: [scopes]
      properties:
        tenant: {type: string, description: Empty for an operator's key.}
        scopes: {type: array, items: {$ref: '#/components/schemas/Scope'}}
        label: {type: string, maxLength: 200, description: Says what the key is for.}
        regions:
          description: The only ones whose verdicts it reads. Its one scope must be feed.
          type: array
          items: {type: string}
          minItems: 1
          maxItems: 64
        server_label: {$ref: '#/components/schemas/Name', description: 'With the one scope customer, the label of the only servers that it reads.'}
        expires_at: {type: string, format: date-time, description: Ends the key by the ledger's time.}
    NewFleetToken:
      description: 'Asks for a join token, with which agents enrol their own keys.'
      type: object
      additionalProperties: false
      required: [uses]
      properties:
        placement:
          description: >-
            Given to each new server that joins. Without it, the token admits only servers that are listed already and
            have no key.
          $ref: '#/components/schemas/Placement'
        uses: {type: integer, minimum: 1, maximum: 1000000, description: How many servers may join.}
        life_seconds: {type: integer, minimum: 0, maximum: 7776000, description: '0 means a day.'}
    Node:
      description: 'A member of the cluster, with the state of its keys.'
      type: object
      required: [name, role, address, authority, certificate_expires, rotating]
      properties:
        name: {type: string}
        role:
          description: '"ledger", "coordinator" or "verifier".'
          type: string
          enum: [ledger, coordinator, verifier]
        address:
          description: >-
            The HOST:PORT at which others reach it: a replica's TCP, a coordinator's HTTPS, a verifier's UDP.
          type: string
        hosts:
          description: 'Further names or IP addresses for its certificate, such as a load balancer''s.'
          type: array
          items: {type: string}
        zone: {type: string, description: 'The data centre of a replica or a coordinator: nodes that may fail together.'}
        spare: {type: boolean, description: 'A replica that waits to take the place of a dead one in its zone.'}
        node_address: {type: string, description: 'The HOST:PORT at which a coordinator takes verifiers'' heartbeats.'}
        websocket: {type: string, description: 'The wss:// URL at which browsers reach a verifier.'}
        peer_udp: {type: string, description: 'Where other verifiers reach it, if that is not address.'}
        metro: {type: string}
        position: {$ref: '#/components/schemas/Point'}
        error_km: {type: number, description: How far from position the verifier can be.}
        country: {type: string, pattern: '^[A-Z]{2}$', description: 'Where a verifier is, as in ISO 3166-1. One with none serves no tenant that has countries.'}
        authority: {type: string, description: The id of the key that issued the certificate that it uses.}
        certificate_expires: {type: string, format: date-time}
        fingerprint: {type: string, description: "That certificate's SHA-256, in hex."}
        public_key: {type: string, description: "The one in force: a verifier's reports are checked with it, and a coordinator's keyring is encrypted to it."}
        rotating: {type: boolean, description: Says that it has yet to replace keys that it was told to.}
        join_key: {type: string, description: 'The public key that it traded its join token with, if it had one.'}
        version: {type: string, description: 'Its release, if it has checked in lately.'}
    NodeMessage:
      description: Private to the cluster's own nodes, and may change between versions.
      type: object
    NodeSpec:
      description: What the operator says of a node.
      type: object
      additionalProperties: false
      required: [name, role, address]
      properties:
        name: {$ref: '#/components/schemas/Name'}
        role:
          description: '"ledger", "coordinator" or "verifier".'
          type: string
          enum: [ledger, coordinator, verifier]
        address:
          description: >-
            The HOST:PORT at which others reach it: a replica's TCP, a coordinator's HTTPS, a verifier's UDP.
          type: string
        hosts:
          description: 'Further names or IP addresses for its certificate, such as a load balancer''s.'
          type: array
          items: {type: string}
        zone: {type: string, description: 'The data centre of a replica or a coordinator: nodes that may fail together.'}
        spare: {type: boolean, description: 'A replica that waits to take the place of a dead one in its zone.'}
        node_address: {type: string, description: 'The HOST:PORT at which a coordinator takes verifiers'' heartbeats.'}
        websocket: {type: string, description: 'The wss:// URL at which browsers reach a verifier.'}
        peer_udp: {type: string, description: 'Where other verifiers reach it, if that is not address.'}
        metro: {type: string}
        position: {$ref: '#/components/schemas/Point'}
        error_km: {type: number, description: How far from position the verifier can be.}
        country: {type: string, pattern: '^[A-Z]{2}$', description: 'Where a verifier is, as in ISO 3166-1. One with none serves no tenant that has countries.'}
    Outage:
      description: A time in which the service could not be relied on to check servers.
      type: object
      required: [from, to]
      properties:
        region: {type: string, description: Empty if it was so for all regions.}
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
    Outcome:
      description: Only CONFIRMED proves that a holder of the key was inside. No other outcome is a pass by itself. The decision near also rests on the device's word.
      type: string
      enum: [CONFIRMED, REJECTED, INCONCLUSIVE]
    Placement:
      description: What a tenant says of a server.
      type: object
      additionalProperties: false
      required: [region, site, position]
      properties:
        region: {type: string, description: 'The promised country, or any other region that the tenant can check.'}
        site: {type: string, maxLength: 128}
        position:
          description: 'The site''s, which must be in the region. It may be up to 25 km out.'
          $ref: '#/components/schemas/Point'
        labels: {$ref: '#/components/schemas/Labels'}
        expect_address:
          description: 'Holds the addresses that verifiers may see, for a server behind a NAT with several.'
          $ref: '#/components/schemas/Addresses'
        interval_seconds:
          description: 'The longest time between checks. At least 5, or 0 for the default of 300.'
          type: integer
          minimum: 0
          maximum: 86400
    Point:
      description: A position in degrees.
      type: object
      additionalProperties: false
      required: [lat, lon]
      properties:
        lat: {type: number, minimum: -90, maximum: 90}
        lon: {type: number, minimum: -180, maximum: 180}
    Policy:
      description: >-
        Changes what CONFIRMED needs. The default is one disc wholly inside the region (an anchor), and an overlap that
        stays inside with any one report left out.
      type: object
      additionalProperties: false
      properties:
        min_verifiers: {type: integer, enum: [0, 4, 5, 6, 7, 8], description: 'How many reports must count, for near and the signed figures too. With 0, CONFIRMED needs 4.'}
        two_anchors: {type: boolean, description: 'Requires two discs wholly inside, which stops one liar together with copies.'}
        waive:
          description: The only way to ask for less. A gate refuses a waiver that it was not told of.
          type: array
          items: {$ref: '#/components/schemas/Waiver'}
        survive_liar: {type: boolean, description: 'In a token, says that this protection applied. In an ask it changes nothing.'}
        anchor: {type: boolean, description: 'In a token, says that this protection applied. In an ask it changes nothing.'}
    PreparationRequest:
      description: It has the hint and the policy that the ask will have.
      type: object
      additionalProperties: false
      required: [region]
      properties:
        region: {type: string}
        hint: {$ref: '#/components/schemas/Point'}
        policy: {$ref: '#/components/schemas/Policy'}
    Preparation:
      description: Verifiers for a browser to connect to ahead of its check.
      type: object
      required: [verifiers, idle_ms]
      properties:
        verifiers: {type: array, items: {$ref: '#/components/schemas/Likely'}, maxItems: 8}
        idle_ms: {type: integer, format: int64, description: The longest that a verifier keeps a connection that has sent nothing.}
    PreparationResult:
      description: What one item of a batch would have got alone. It has one member.
      type: object
      minProperties: 1
      maxProperties: 1
      properties:
        ok: {$ref: '#/components/schemas/Preparation'}
        problem: {$ref: '#/components/schemas/Problem'}
    Likely:
      description: A verifier that a challenge would likely name. Its members are as in Target.
      type: object
      required: [id, websocket, expect_us]
      properties:
        id: {type: string}
        websocket: {type: string}
        expect_us: {type: integer, format: int64}
        spare: {type: boolean}
    FirstLook:
      description: A challenge's token, and the reports that are submitted with it.
      type: object
      additionalProperties: false
      required: [token]
      properties:
        token: {type: string}
        reports: {type: array, items: {type: string, contentEncoding: base64}, maxItems: 8}
    Problem:
      description: 'An error, in the form of RFC 9457. Its type is about:blank, and code tells problems apart.'
      type: object
      required: [title, status, code, detail]
      properties:
        title: {type: string, description: The status's usual phrase.}
        status: {type: integer}
        code: {$ref: '#/components/schemas/Code'}
        detail: {type: string, description: For a person. The wording may change.}
        retry_after_ms:
          description: Set on 429 and 503. The Retry-After header rounds it up to seconds.
          type: integer
          format: int64
        everywhere:
          description: Set on `overloaded` if the ledger or the verifiers are full, so that no other coordinator has more room.
          type: boolean
    PublicKey:
      description: An Ed25519 public key, in unpadded base64url after its prefix.
      type: string
      pattern: '^ed25519:[A-Za-z0-9_-]{43}$'
    SubjectKey:
      description: The subject's Ed25519 public key, or its P-256 key as a compressed point, in unpadded base64url after its prefix.
      type: string
      pattern: '^(ed25519:[A-Za-z0-9_-]{43}|p256:[A-Za-z0-9_-]{44})$'
    Proof:
      description: What a check located. With data, that is the sampled blocks as well as the key. The first rule has none, and means key.
      type: string
      enum: [key, data]
    Reason:
      description: >-
        Why the outcome is not CONFIRMED, or empty if it is. outside goes with REJECTED, and the rest with
        INCONCLUSIVE.
      type: string
      enum: ['', outside, too_few_verifiers, not_surrounded, near_border, too_slow, discs_disagree, address_mismatch,
        no_anchor, rests_on_one_verifier, data_not_proven, verifiers_down]
    Record:
      description: One stored verdict and its place in the tenant's log.
      type: object
      required: [seq, saved_ms, chain, record]
      properties:
        seq: {type: integer, format: int64, minimum: 0}
        saved_ms: {type: integer, format: int64}
        chain:
          description: 'The tenant''s hash chain up to and including this verdict, in hexadecimal.'
          $ref: '#/components/schemas/Hash'
        record: {type: string, contentEncoding: base64, description: As in Evidence.}
        redacted:
          description: 'The subject has been erased. record then has only the hash, region and outcome.'
          $ref: '#/components/schemas/Redaction'
    RecordPage:
      description: >-
        Verdicts as the ledger stores them. They are unsigned and cheap to read, and a Head vouches for them through
        the chain.
      type: object
      required: [records, next, more]
      properties:
        records: {type: array, items: {$ref: '#/components/schemas/Record'}}
        next: {type: integer, format: int64, minimum: 0}
        more: {type: boolean}
    RecoveryKey:
      description: What a cluster keeps of the operator's recovery key. Neither part is secret.
      type: object
      additionalProperties: false
      required: [reader, proof_hash]
      properties:
        reader: {type: string, contentEncoding: base64, description: The X25519 public key that a copy of the keyring is encrypted to.}
        proof_hash: {type: string, contentEncoding: base64, description: The SHA-256 of the proof.}
    RecoveryProof:
      description: Shows that the caller has the recovery key.
      type: object
      additionalProperties: false
      required: [proof]
      properties:
        proof: {type: string, contentEncoding: base64, description: 'The SHA-256 of "proof", a space and the text of the key.'}
    Region:
      description: A named area with its history.
      type: object
      required: [name, versions]
      properties:
        name: {type: string}
        tenant: {type: string, description: Empty for a region that all tenants share.}
        recheck: {$ref: '#/components/schemas/Recheck'}
        zones_hash:
          description: The exclusion zones that the caller's asks get. The answer to an upload leaves out this and recheck.
          $ref: '#/components/schemas/Hash'
        versions:
          description: In the order of upload. New challenges use the last.
          type: array
          items: {$ref: '#/components/schemas/RegionVersion'}
        notes:
          description: In the answer to an upload, what was repaired or ignored.
          type: array
          items: {type: string}
    ZoneLayer:
      description: 'A region''s exclusion zones, with their history.'
      type: object
      required: [region, hash, count, versions]
      properties:
        region: {type: string}
        tenant: {type: string, description: Absent for zones that all tenants share.}
        hash:
          description: The version that new challenges use.
          $ref: '#/components/schemas/Hash'
        count: {type: integer, description: How many zones that has.}
        versions: {type: array, items: {$ref: '#/components/schemas/RegionVersion'}, description: In the order of upload.}
        notes: {type: array, items: {type: string}, description: 'In the answer to an upload, what was repaired or ignored.'}
    RegionVersion:
      description: One upload of a region.
      type: object
      required: [hash, created_at]
      properties:
        hash:
          description: The region_hash of the verdicts that rest on this version.
          $ref: '#/components/schemas/Hash'
        created_at: {type: string, format: date-time}
    Withdrawal:
      description: What is left after a region's current version is withdrawn.
      type: object
      properties:
        current:
          description: The version that is back in use. It is absent if the region is removed.
          $ref: '#/components/schemas/Hash'
    ReplicaStatus:
      description: The state of one of the ledger's replicas.
      type: object
      required: [name, address, up, leader, learner, lag, verdicts, disk_bytes, safe_to_stop]
      properties:
        name: {type: string}
        address: {type: string}
        up: {type: boolean}
        version: {type: string, description: 'Its release, if it is up.'}
        leader: {type: boolean}
        learner: {type: boolean, description: 'Says that it is new, and has no vote until it has copied the ledger.'}
        suspended: {type: boolean, description: 'It fell silent, and is part of no quorum until it is heard again. A restart does not wait for it.'}
        outside: {type: boolean, description: 'It is a node of the cluster and no member of the ledger, as after a restore.'}
        unheard: {type: array, items: {type: string}, description: The working replicas that it does not hear.}
        problem: {type: string, description: Says why it does not count towards a majority.}
        archive_problem: {type: string, description: 'Says why it cannot reach, write or purge its archive. It saves verdicts all the same.'}
        lag: {type: integer, format: int64, minimum: 0, description: How many log entries it is behind.}
        verdicts: {type: integer, format: int64, minimum: 0}
        disk_bytes: {type: integer, format: int64, minimum: 0}
        safe_to_stop: {type: boolean}
    Scope:
      description: 'A tenant''s key has any of check, audit, feed, regions, fleet, erase and hold. monitor, drain and admin are the operator''s, and each includes the one before.'
      type: string
      enum: [check, audit, feed, regions, fleet, erase, hold, customer, monitor, drain, admin]
    Server:
      description: An enrolled server.
      type: object
      additionalProperties: false
      required: [name, region, site, position]
      properties:
        name: {$ref: '#/components/schemas/Name'}
        region: {type: string, description: 'The promised country, or any other region that the tenant can check.'}
        site: {type: string, maxLength: 128}
        position:
          description: 'The site''s, which must be in the region. It may be up to 25 km out.'
          $ref: '#/components/schemas/Point'
        labels: {$ref: '#/components/schemas/Labels'}
        expect_address:
          description: 'Holds the addresses that verifiers may see, for a server behind a NAT with several.'
          $ref: '#/components/schemas/Addresses'
        interval_seconds:
          description: 'The longest time between checks. At least 5, or 0 for the default of 300.'
          type: integer
          minimum: 0
          maximum: 86400
        key:
          description: 'Its public key. Without one it must join with a token, or keeps the key that it has.'
          type: string
          minLength: 1
        data:
          description: The commitment that its checks must prove, or "none" for its key alone. If absent, it keeps the one that it has.
          type: string
          minLength: 1
    ServerChange:
      description: Changes a server in the fields that are set.
      type: object
      additionalProperties: false
      properties:
        region: {type: string, minLength: 1}
        site: {type: string, minLength: 1, maxLength: 128}
        position: {$ref: '#/components/schemas/Point'}
        labels: {$ref: '#/components/schemas/Labels'}
        expect_address:
          description: 'Holds the addresses that verifiers may see, for a server behind a NAT with several.'
          $ref: '#/components/schemas/Addresses'
        interval_seconds:
          description: 'The longest time between checks. At least 5, or 0 for the default of 300.'
          type: integer
          minimum: 0
          maximum: 86400
        key: {type: string, minLength: 1}
        data:
          description: The commitment that its checks must prove, or "none" for its key alone. If absent, it keeps the one that it has.
          type: string
          minLength: 1
    ServerReport:
      description: >-
        One server's record under one key, region and position. A server that was changed within the period has
        several.
      type: object
      required: [name, region, site, position, enrolment, from, to, checks, confirmed, rejected, inconclusive,
        longest_gap_ms, outage_ms]
      properties:
        name: {type: string}
        region: {type: string, description: 'The promised country, or any other region that the tenant can check.'}
        site: {type: string, maxLength: 128}
        position:
          description: 'The site''s, which must be in the region. It may be up to 25 km out.'
          $ref: '#/components/schemas/Point'
        labels: {$ref: '#/components/schemas/Labels'}
        expect_address:
          description: 'Holds the addresses that verifiers may see, for a server behind a NAT with several.'
          $ref: '#/components/schemas/Addresses'
        interval_seconds:
          description: 'The longest time between checks. At least 5, or 0 for the default of 300.'
          type: integer
          minimum: 0
          maximum: 86400
        key:
          description: 'Its public key. Without one it must join with a token, or keeps the key that it has.'
          type: string
        enrolment: {type: string, description: Tells a server's records apart.}
        from:
          description: And to are the part of the period in which it was so enrolled.
          type: string
          format: date-time
        to: {type: string, format: date-time}
        checks:
          description: 'Those that a statement counts: no follow-ups, and none whose commitment or border had been replaced.'
          type: integer
        confirmed: {type: integer}
        rejected: {type: integer, description: 'Counts every REJECTED, also those that are not among the checks.'}
        inconclusive: {type: integer}
        first_check: {type: string, format: date-time}
        last_check: {type: string, format: date-time}
        longest_gap_ms:
          description: 'The longest time without a verdict, counting from from and up to to.'
          type: integer
          format: int64
        outage_ms:
          description: How much of the time from from to to was the service's own outage.
          type: integer
          format: int64
        data:
          description: The commitment that its checks must prove. Without one they locate only its key.
          $ref: '#/components/schemas/Commitment'
    ServerState:
      type: string
      enum: [confirmed, outside, unconfirmed, unprovable, silent]
    ServerStatus:
      description: One server's state.
      type: object
      required: [name, region, site, position, state, flagged]
      properties:
        name: {type: string}
        region: {type: string, description: 'The promised country, or any other region that the tenant can check.'}
        site: {type: string, maxLength: 128}
        position:
          description: 'The site''s, which must be in the region. It may be up to 25 km out.'
          $ref: '#/components/schemas/Point'
        labels: {$ref: '#/components/schemas/Labels'}
        expect_address:
          description: 'Holds the addresses that verifiers may see, for a server behind a NAT with several.'
          $ref: '#/components/schemas/Addresses'
        interval_seconds:
          description: 'The longest time between checks. At least 5, or 0 for the default of 300.'
          type: integer
          minimum: 0
          maximum: 86400
        key:
          description: 'Its public key. Without one it must join with a token, or keeps the key that it has.'
          type: string
        state: {$ref: '#/components/schemas/ServerState'}
        cause: {$ref: '#/components/schemas/Cause'}
        flagged:
          description: 'Says that it needs attention: it is outside, unconfirmed, silent and not new, or confirmed with a cause.'
          type: boolean
        address: {type: string, description: The one that most verifiers last saw.}
        challenge:
          description: 'Names its last verdict, which was saved at checked_at.'
          $ref: '#/components/schemas/ChallengeID'
        checked_at: {type: string, format: date-time}
        confirmed_at: {type: string, format: date-time}
        data:
          description: The commitment that its checks must prove. Without one they locate only its key.
          $ref: '#/components/schemas/Commitment'
    StateChanges:
      description: A part of the feed of a tenant's servers' changes, in order.
      type: object
      required: [changes, next, more]
      properties:
        changes: {type: array, items: {$ref: '#/components/schemas/StateChange'}}
        next: {type: string, description: The cursor to go on from.}
        more: {type: boolean, description: There are changes after it already.}
        missed: {type: boolean, description: 'The feed no longer has some changes after the cursor that was given, or a restore has lost some before it.'}
    StateChange:
      description: A server has another state, or another flag, than the feed last told of it.
      type: object
      required: [id, at, server, region, flagged]
      properties:
        id: {type: string, description: The same however often the change is read or delivered.}
        at: {type: string, format: date-time, description: When the service noticed it.}
        server: {type: string, description: 'Its name, or (erased).'}
        region: {type: string}
        site: {type: string}
        labels: {$ref: '#/components/schemas/Labels'}
        many_labels: {type: boolean, description: Stands in place of over 16 labels.}
        removed: {type: boolean, description: 'A server that was not confirmed, or was flagged, is no longer enrolled. It then has no state.'}
        state: {$ref: '#/components/schemas/ServerState'}
        cause: {$ref: '#/components/schemas/Cause'}
        flagged: {type: boolean}
        previous_state:
          description: Absent if it was new, or confirmed and not flagged.
          $ref: '#/components/schemas/ServerState'
        previous_cause: {$ref: '#/components/schemas/Cause'}
        challenge:
          description: That of its last verdict.
          $ref: '#/components/schemas/ChallengeID'
    ServiceTime:
      description: 'The ledger''s time, which an agent quotes in place of its own.'
      type: object
      required: [now_ms]
      properties:
        now_ms: {type: integer, format: int64}
    Shape:
      description: The geometry of one version of a region.
      type: object
      required: [hash, centre, encoded]
      properties:
        hash: {$ref: '#/components/schemas/Hash'}
        centre: {$ref: '#/components/schemas/Point'}
        encoded:
          description: The form that the judge reads and that hash names.
          type: string
          contentEncoding: base64
    SiteStatus:
      description: Counts the servers of one site that are promised to one region.
      type: object
      required: [site, region, position, states, flagged]
      properties:
        site: {type: string, maxLength: 128}
        region: {type: string}
        position: {$ref: '#/components/schemas/Point', description: That of the site's first server.}
        states: {type: object, propertyNames: {$ref: '#/components/schemas/ServerState'}, additionalProperties: {type: integer}}
        flagged: {type: integer}
    SignedStatement:
      description: A residency statement, for people and for programs.
      type: object
      required: [text, token]
      properties:
        text: {type: string}
        token: {type: string, description: 'A JWT of the type regioncheck-statement+jwt, whose claims are a Statement.'}
    Statement:
      description: The service's account of what it measured of a group of servers, from `from` until just before `to`.
      type: object
      required: [iss, version, tenant, from, to, signed_at, speed, checkpoint, after, last, state_ms, servers, incidents, outages,
        unrecorded, borders, text_hash]
      properties:
        iss: {type: string}
        version: {type: integer}
        tenant: {type: string}
        label: {type: string}
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
        signed_at: {type: string, format: date-time}
        rules: {type: integer, description: 'It is 2 if only measurements are counted, outside counted_earlier. Releases up to 0.7.0 leave it out.'}
        speed: {type: number, description: The cluster's signal speed. One under 205 is a lab's.}
        checkpoint: {$ref: '#/components/schemas/Checkpoint'}
        after: {type: integer, format: int64, description: 'The period has the verdicts after this one, up to last.'}
        last: {type: integer, format: int64}
        erased: {type: integer, description: Those of them that had been redacted when they were read.}
        state_ms: {$ref: '#/components/schemas/StateTimes'}
        flagged_ms: {type: integer, format: int64}
        watched_from:
          description: 'The first moment of the period at which any of its servers was enrolled, and had the label. From then on each server is in a state or in a gap.'
          type: string
          format: date-time
        gap_ms: {type: integer, format: int64, description: The length of all gaps.}
        gaps: {type: array, items: {$ref: '#/components/schemas/Gap'}}
        servers: {type: array, items: {$ref: '#/components/schemas/ServerStatement'}}
        edits: {type: array, maxItems: 5000, description: The earliest., items: {$ref: '#/components/schemas/Edit'}}
        more_edits: {type: integer}
        incidents: {type: array, maxItems: 5000, description: The gravest., items: {$ref: '#/components/schemas/Incident'}}
        more_incidents: {type: integer}
        outages: {type: array, items: {$ref: '#/components/schemas/Outage'}}
        unrecorded:
          description: The parts of the period of which the service has no account.
          type: array
          items: {$ref: '#/components/schemas/Outage'}
        counted_earlier:
          description: The days that began before cluster version 4. Their states and incidents include alerts, which may have blamed a server for the service's faults.
          type: array
          items: {$ref: '#/components/schemas/Outage'}
        clock_steps:
          description: The settings of the service's clocks. Dates are as those showed, and lengths are true all the same.
          type: array
          items: {$ref: '#/components/schemas/ClockStep'}
        cites_only_period: {type: boolean, description: Incidents too cite only verdicts that are dated in the period.}
        borders: {type: array, items: {$ref: '#/components/schemas/BorderUse'}}
        text_hash: {type: string, description: 'The SHA-256 of the text, in hexadecimal.'}
    ClockStep:
      description: One instant, at which the service's clocks were set from one date to another.
      type: object
      required: [from, to]
      properties:
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
    StateTimes:
      description: >-
        Milliseconds by state. A state with none is left out. A verdict counts for two intervals. confirmed follows a CONFIRMED, which
        with data must be of a clean slot, outside a REJECTED, and unprovable any other check. silent is the time with no verdict, for
        whatever reason. Only days that were counted earlier have unconfirmed.
      type: object
      additionalProperties: {type: integer, format: int64}
    Gap:
      description: 'A time in which a server was not enrolled, or did not have the statement''s label.'
      type: object
      required: [server, number, from, to]
      properties:
        server: {type: string}
        number: {type: integer}
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
        lasted_ms: {type: integer, format: int64, description: 'All of that time, except for a server that release 0.2.0 erased.'}
    Edit:
      description: A change that the tenant made to a server.
      type: object
      required: [server, number, at]
      properties:
        server: {type: string}
        number: {type: integer}
        at: {type: string, format: date-time}
        changed:
          description: 'Missing for an erased server. return means that it was enrolled again, or got the label again, and join that it got a key, having had none.'
          type: array
          items: {type: string, enum: [return, join, region, site, position, key, data, interval, expect_address, labels]}
    CommitmentUse:
      description: A commitment that a server had to prove.
      type: object
      required: [data, bytes, from, to]
      properties:
        data: {$ref: '#/components/schemas/Commitment'}
        bytes: {type: integer, format: int64, description: How much its blocks hold.}
        enrolled_at: {type: string, format: date-time, description: 'When the server got it, if that is known. Nothing written later is covered.'}
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
    Sampling:
      description: How closely a server's data was watched.
      type: object
      required: [slots, slow, missed, unnoticed_percent]
      properties:
        slots: {type: integer, description: 'All that began in the row, but for any across midnight. Days that were counted earlier leave out those that were excused.'}
        clean: {type: integer, description: Those in which a verifier that was fixed beforehand signed that it got no slow answer.}
        slow: {type: integer, description: Those that had a verdict and were not clean.}
        missed: {type: integer, description: 'Those that had none, or that an edit or the end of the period cut short.'}
        unnoticed_per_mille: {type: integer, description: The same as unnoticed_percent in thousandths. Missing for days that were counted earlier.}
        unclean_runs: {type: integer, description: 'The runs of 18 slots or more with none clean. If there are any, the longest is given. One that spans several rows of a server is counted in the last.'}
        longest_unclean_from: {type: string, format: date-time}
        longest_unclean_ms: {type: integer, format: int64}
        unnoticed_percent: {type: integer, description: 'How much of the data its host could have kept far outside throughout, and still got this row.'}
    ServerStatement:
      description: 'A server''s time under one enrolment, site and interval.'
      type: object
      required: [name, region, site, enrolment, proof, state_ms, checks, confirmed]
      properties:
        number: {type: integer, description: Counts the statement's servers from 1. The rows of one server have the same.}
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
        interval_seconds: {type: integer, description: 'Missing for days that release 0.2.0 counted, as commitments are.'}
        commitments: {type: array, items: {$ref: '#/components/schemas/CommitmentUse'}}
        sampling: {$ref: '#/components/schemas/Sampling'}
        name: {type: string, description: 'It is (erased) once the server''s verdicts are.'}
        region: {type: string}
        site: {type: string}
        enrolment: {type: string}
        proof: {$ref: '#/components/schemas/Proof'}
        state_ms: {$ref: '#/components/schemas/StateTimes'}
        flagged_ms: {type: integer, format: int64}
        max_km_outside:
          description: 'The least distance beyond the border that a check signed, on the day with checks on which that was greatest. Missing if none was signed then.'
          type: integer
        checks: {type: integer, description: Leaves out follow-ups.}
        confirmed: {type: integer}
        challenge: {$ref: '#/components/schemas/ChallengeID', description: 'Its last confirmation in the period, if that is cited.'}
    Incident:
      description: 'What verdicts proved against one server, on one day or on several running: outside, not_at_site or two_places. In days that were counted earlier it can be any flag.'
      type: object
      required: [server, enrolment, state, from, to, lasted_ms, stretches]
      properties:
        server: {type: string}
        enrolment: {type: string}
        state: {$ref: '#/components/schemas/ServerState'}
        cause: {$ref: '#/components/schemas/Cause'}
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
        lasted_ms: {type: integer, format: int64}
        stretches: {type: integer}
        challenge:
          description: 'If it is cited, a verdict that proved it.'
          $ref: '#/components/schemas/ChallengeID'
    BorderUse:
      description: A version of a region that the tenant's servers were checked against, first at from and last at to.
      type: object
      required: [region, hash, from, to]
      properties:
        owner: {$ref: '#/components/schemas/BorderOwner', description: Missing in statements of releases up to 0.7.0.}
        within: {$ref: '#/components/schemas/Circle', description: It holds all of the region.}
        region: {type: string}
        hash: {type: string}
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
    Status:
      description: The cluster as one coordinator sees it.
      type: object
      required: [coordinator, ready, speed, replicas, coordinators, verifiers, unsurrounded, unanchored, resting_on_one, losses, zones]
      properties:
        coordinator: {type: string, description: The one that answered.}
        ready: {type: boolean}
        speed: {type: number, description: 'The signal speed that the judge assumes, in km per ms.'}
        replicas: {type: array, items: {$ref: '#/components/schemas/ReplicaStatus'}}
        coordinators: {type: array, items: {$ref: '#/components/schemas/CoordinatorStatus'}}
        verifiers: {type: array, items: {$ref: '#/components/schemas/VerifierStatus'}}
        zones: {type: array, items: {$ref: '#/components/schemas/ZoneStatus'}}
        upgrade: {$ref: '#/components/schemas/Upgrade'}
        failure_tolerance:
          description: How many more nodes of each role can fail before checks stop.
          type: object
          required: [replicas, coordinators]
          properties:
            replicas: {type: integer}
            coordinators: {type: integer}
        losses:
          description: 'The regions of which less can be confirmed than if every verifier were in service, the worst first.'
          type: array
          items: {$ref: '#/components/schemas/Drop'}
        troubles: {type: array, items: {$ref: '#/components/schemas/NodeTrouble'}}
        lost_borders:
          description: The regions in which asks are refused, because a recovery has lost their borders. Each says what to do.
          type: array
          items: {type: string}
        lost_edits:
          description: The servers that are not checked, because a recovery has lost their edits. Each says what their tenant must do. Only an admin key is told their names.
          type: array
          items: {type: string}
        to_redo:
          description: The changes that a recovery has lost, and that coordinators have yet to make again.
          type: array
          items: {type: string}
        running_twice:
          description: The nodes of which two copies are running.
          type: array
          items: {type: string}
        resting_on_one:
          description: 'The regions in which every proof would rest on one verifier, where only an ask that waives survive_liar can be confirmed.'
          type: array
          items: {type: string}
        unanchored:
          description: 'The regions with no verifier in service inside, where only an ask that waives the anchor can be confirmed.'
          type: array
          items: {type: string}
        unsurrounded:
          description: The regions that the verifiers in service do not surround. A tenant's own is TENANT/NAME. One that only tenants held to some countries have lost is "NAME for tenants held to COUNTRIES".
          type: array
          items: {type: string}
    Submission:
      description: Hands in the verifiers' reports for a verdict. It is safe to repeat.
      type: object
      additionalProperties: false
      required: [token]
      properties:
        token: {type: string}
        reports: {type: array, items: {type: string, contentEncoding: base64}, maxItems: 8}
        with_evidence: {type: boolean, description: Asks for the verdict's Evidence as well.}
    Target:
      description: One verifier picked for a challenge.
      type: object
      required: [id, udp, pass, expect_us, bound_us]
      properties:
        id: {type: string}
        udp: {type: string}
        websocket: {type: string}
        pass: {type: string, contentEncoding: base64}
        expect_us:
          description: 'The likely round trip, which paces the prover''s retries.'
          type: integer
          format: int64
        bound_us: {type: integer, format: int64, description: The longest round trip that counts.}
        spare: {type: boolean, description: 'Call it only if another is late, fails or falls short. Spares come last.'}
        needed_us: {type: integer, format: int64, description: 'Its disc decides the proof, and falls short with a longer round trip.'}
        probes: {type: integer, description: The most that are worth making.}
    Tenant:
      description: One customer.
      type: object
      required: [name, created_at]
      properties:
        name: {type: string}
        fresh_seconds:
          description: How long after its challenge's issue a verdict is fresh.
          type: integer
          minimum: 0
          maximum: 86400
        subject_rate:
          description: How many challenges a second one subject gets from one coordinator.
          type: number
          minimum: 0
          maximum: 1000000
        created_at: {type: string, format: date-time}
        closed: {type: boolean, description: It gets no challenges.}
        retention_days: {type: integer, description: How long its verdicts are kept. It is absent if that is for ever.}
        countries:
          description: The only countries whose verifiers time its provers. It is absent if all may.
          type: array
          items: {type: string}
    TenantSettings:
      description: >-
        What the operator sets for a tenant. A zero field keeps its present value, or the default for a new tenant.
      type: object
      additionalProperties: false
      properties:
        fresh_seconds:
          description: How long after its challenge's issue a verdict is fresh.
          type: integer
          minimum: 0
          maximum: 86400
        subject_rate:
          description: How many challenges a second one subject gets from one coordinator.
          type: number
          minimum: 0
          maximum: 1000000
        closed: {type: boolean, description: 'A closed tenant gets no challenges, and its verdicts stay. Leave it out to keep the present value.'}
        countries:
          description: The only countries whose verifiers may time its provers, as in ISO 3166-1. Leave it out to keep the present value. An empty list allows all.
          type: array
          items: {type: string, pattern: '^[A-Z]{2}$'}
        retention_days:
          description: How long its verdicts are kept, or 0 for ever. Leave it out to keep the present value. A change takes effect after a day.
          type: integer
          minimum: 0
          maximum: 36600
    Verdict:
      description: The saved answer to a challenge.
      type: object
      required: [challenge, tenant, seq, region, outcome, reason, anchored, subject, saved_at, token]
      properties:
        challenge: {$ref: '#/components/schemas/ChallengeID'}
        tenant: {type: string}
        seq:
          description: 'Numbers the tenant''s verdicts from 1, in the order that they were saved. So that no number is used twice, they jump to 10^15 or more after a restore, a force or a restart of most replicas.'
          type: integer
          format: int64
          minimum: 0
        region: {type: string}
        outcome: {$ref: '#/components/schemas/Outcome'}
        reason: {$ref: '#/components/schemas/Reason'}
        rule:
          description: >-
            The version of the rules that it was judged by. That is now 7 if it has travel, a decision with zones or a report with bad_answers,
            or else 6 if a report carries its answers, or else 5 if it has a device, and otherwise 3. It is absent in the first, whose figures hold neither
            against copies of a key nor against a lying verifier.
          type: integer
        waived:
          description: The protections that the ask went without. The figures go without them too.
          type: array
          items: {$ref: '#/components/schemas/Waiver'}
        within:
          description: >-
            Holds a holder of the subject's key. It is absent with too few reports for the policy, or if the reason is
            discs_disagree or address_mismatch.
          $ref: '#/components/schemas/Circle'
        max_km_outside:
          description: A holder of the key was at most this far from the region. It comes with within.
          type: number
        min_km_inside:
          description: A holder of the key was at least this far inside the border. It comes with CONFIRMED.
          type: number
        addresses:
          description: 'Where the verifiers saw the answers come from, each once. They need two valid reports.'
          type: array
          items: {type: string}
        anchored: {type: boolean, description: Says that one verifier's disc lies wholly inside the region.}
        decision: {$ref: '#/components/schemas/Decision'}
        doubt: {$ref: '#/components/schemas/Doubt'}
        doubts: {$ref: '#/components/schemas/Doubts'}
        near_km: {type: number, description: The ask's.}
        device: {$ref: '#/components/schemas/StatedDevice'}
        reference: {$ref: '#/components/schemas/Reference'}
        trigger: {$ref: '#/components/schemas/Trigger'}
        network: {$ref: '#/components/schemas/Network'}
        patience_ms: {type: integer, description: "The ask's, rounded down to 100 ms."}
        max_tcp_gap_ms: {type: integer, description: The ask's.}
        tcp_gap_ms: {$ref: '#/components/schemas/TCPGap'}
        zones: {$ref: '#/components/schemas/ZoneFinding'}
        travel: {$ref: '#/components/schemas/Travel'}
        recheck: {$ref: '#/components/schemas/Recheck'}
        life_seconds: {$ref: '#/components/schemas/LifeSeconds'}
        subject: {type: string}
        saved_at: {type: string, format: date-time}
        token:
          description: >-
            A JWT (EdDSA, typ JWT) whose payload is Claims. Trust it, and not the members beside it, if the verdict
            came by way of the subject.
          type: string
        evidence: {$ref: '#/components/schemas/Evidence'}
        retry_hint:
          description: >-
            A new challenge, asked with this as its hint, may be confirmed. It comes only in the answer to a submission
            whose ask had no hint. It is an estimate, which is neither signed nor saved.
          $ref: '#/components/schemas/Point'
        proof: {$ref: '#/components/schemas/Proof'}
        data:
          description: The commitment, if the proof is data.
          $ref: '#/components/schemas/Commitment'
        redacted:
          description: The subject has been erased. subject, reason and token are then empty, and there is no evidence.
          $ref: '#/components/schemas/Redaction'
    VerdictResult:
      description: What one item of a batch would have got alone. It has one member.
      type: object
      minProperties: 1
      maxProperties: 1
      properties:
        ok: {$ref: '#/components/schemas/Verdict'}
        problem: {$ref: '#/components/schemas/Problem'}
    RouteCause:
      description: Why provers cannot use one of a verifier's addresses.
      type: string
      enum: [no_reply, no_address, certificate, wrong_service, address_rewritten, ip_version, untested]
    RouteProblem:
      description: A way to a verifier on which a coordinator, acting as a prover, could not get a good report.
      type: object
      required: [route, cause, detail]
      properties:
        route: {type: string, description: 'A transport and an IP version, such as udp/ipv6, or udp/dns for the lookup of its host.'}
        cause: {$ref: '#/components/schemas/RouteCause'}
        detail: {type: string}
    ZoneStatus:
      description: Says whether the cluster, as it is now, would survive the loss of one zone.
      type: object
      required: [name, nodes, safe_to_lose, reasons]
      properties:
        name: {type: string, description: Empty for the replicas and coordinators that name no zone.}
        nodes: {type: array, items: {type: string}}
        safe_to_lose: {type: boolean}
        reasons: {type: array, items: {type: string}, description: Why it is not safe.}
    BorderOwner:
      description: Who drew a border.
      type: string
      enum: [shared, tenant]
    Upgrade:
      description: Which formats and rules the cluster uses.
      type: object
      required: [active, supported]
      properties:
        active: {type: integer, format: int64, minimum: 0, description: The cluster version.}
        supported: {type: integer, format: int64, minimum: 0, description: The newest that the answering coordinator supports.}
        waiting: {type: array, items: {type: string}, description: The fixes and features that begin when the upgrade is finished.}
    Usage:
      type: object
      required: [days, complete]
      properties:
        days: {type: array, items: {$ref: '#/components/schemas/DayUsage'}, description: In order. A day with no verdict is left out.}
        complete: {type: boolean, description: 'Every verdict that was returned before the request is counted, and nothing puts its day in doubt.'}
        more: {type: boolean, description: 'Verdicts are still being counted, so ask again.'}
        doubts: {type: array, items: {$ref: '#/components/schemas/UsageDoubt'}}
    UsageDoubt:
      description: Why the counts of some days may be wrong.
      type: object
      required: [cause, last_day]
      properties:
        cause: {$ref: '#/components/schemas/UsageCause'}
        first_day: {type: string, format: date, description: Left out if it is not known.}
        last_day: {type: string, format: date}
    UsageCause:
      description: 'Verdicts expired before they were counted, cannot be read from the archive, or were dated by wrong clocks.'
      type: string
      enum: [expired, unreadable, misdated]
    DayUsage:
      type: object
      required: [day, outcomes]
      properties:
        day: {type: string, format: date}
        outcomes: {type: object, additionalProperties: {type: integer, format: int64}, description: The number of verdicts with each outcome.}
    VerifierStatus:
      description: The state of one verifier.
      type: object
      required: [name, address, metro, position, up, in_service, standing, draining, busy]
      properties:
        name: {type: string}
        address: {type: string}
        metro: {type: string}
        position: {$ref: '#/components/schemas/Point'}
        up:
          description: 'Says that its heartbeats arrive, that it is not stopping and that it has its listed key.'
          type: boolean
        in_service: {type: boolean, description: Says that new challenges may name it.}
        version: {type: string, description: 'Its release, if it has checked in lately.'}
        problems:
          description: The routes on which provers cannot use it.
          type: array
          items: {$ref: '#/components/schemas/RouteProblem'}
        standing: {type: string, enum: [probation, active, set_aside]}
        note: {type: string}
        draining: {type: boolean}
        busy: {type: number, description: The share of its capacity in use.}
        run: {type: string, description: It changes each time that its process starts.}
        unstamped: {type: boolean, description: 'Its host gives it no usable packet stamps, so its round trips come out longer.'}
    Waiver:
      description: >-
        A protection that an ask goes without. Without anchor, copies of a key outside can pass. Without survive_liar,
        one lying verifier can confirm a key outside.
      type: string
      enum: [anchor, survive_liar]
