{{- /* Each node is a StatefulSet of its own, so none waits for another to be ready, and each stays in its zone. */}}
{{- $image := required "set image to the one that you have pushed" .Values.image }}
{{- $nodes := .Values.nodes }}
{{- if or .Values.cells .Values.cell }}
{{- $nodes = list }}
{{- range .Values.cells }}{{ if eq .name (toString $.Values.cell) }}{{ $nodes = .nodes }}{{ end }}{{ end }}
{{- if not $nodes }}{{ fail "set cell to the name of one of the plan's cells" }}{{ end }}
{{- end }}
{{- if not $nodes }}{{ fail "give the cluster's plan with --values" }}{{ end }}
{{- /* With maxUnavailable, Kubernetes would not count a node that has no pod, and so let a second one be evicted. */}}
{{- range $role := list "ledger" "coordinator" }}
{{- $count := 0 }}
{{- range $nodes }}{{ if eq .role $role }}{{ $count = add1 $count }}{{ end }}{{ end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: {{ $.Release.Name }}-{{ $role }}}
spec:
  minAvailable: {{ max 0 (sub $count 1) }}
  selector:
    matchLabels: {app.kubernetes.io/instance: {{ quote $.Release.Name }}, app.kubernetes.io/component: {{ $role }}}
{{- end }}
{{- range $node := $nodes }}
{{- if ne .role "verifier" }}
{{- $name := printf "%s-%s" $.Release.Name .name }}
{{- if not (regexMatch "^[a-z0-9-]*[a-z0-9]$" .name) }}
{{- fail (printf "Kubernetes cannot name a Service after the node %s: use only lower-case letters, digits and hyphens" .name) }}
{{- end }}
{{- $role := get $.Values .role }}
{{- $labels := dict "app.kubernetes.io/instance" $.Release.Name "app.kubernetes.io/component" .role "regioncheck/node" .name }}
{{- $confined := dict "allowPrivilegeEscalation" false "readOnlyRootFilesystem" true "capabilities" (dict "drop" (list "ALL")) }}
---
apiVersion: v1
kind: Service
metadata: {name: {{ quote $name }}, labels: {{ toJson $labels }}, annotations: {{ toJson $role.service.annotations }}}
spec:
  type: {{ $role.service.type }}
  selector: {{ toJson $labels }}
  # No node is ready until others have reached it.
  publishNotReadyAddresses: true
  {{- if ne $role.service.type "ClusterIP" }}
  # Limits on callers go by their addresses.
  externalTrafficPolicy: Local
  {{- end }}
  ports:
    - {name: main, port: {{ include "regioncheck.port" .address }}}
    {{- with .node_address }}
    - {name: heartbeats, port: {{ include "regioncheck.port" . }}}
    {{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: {{ quote $name }}, labels: {{ toJson $labels }}}
spec:
  replicas: 1
  serviceName: {{ quote $name }}
  selector: {matchLabels: {{ toJson $labels }}}
  # Otherwise an upgrade would restart every node at once.
  updateStrategy: {type: OnDelete}
  volumeClaimTemplates:
    {{- include "regioncheck.claim" (dict "name" "credentials" "size" "1Gi" "class" $.Values.storageClass) | nindent 4 }}
    {{- with $role.diskSize }}
    {{- include "regioncheck.claim" (dict "name" "data" "size" . "class" $.Values.storageClass) | nindent 4 }}
    {{- end }}
  template:
    metadata: {labels: {{ toJson $labels }}}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
        {{- if lt (atoi (include "regioncheck.port" .address)) 1024 }}
        sysctls: [{name: net.ipv4.ip_unprivileged_port_start, value: "0"}]
        {{- end }}
      {{- with .zone }}
      nodeSelector: {topology.kubernetes.io/zone: {{ quote . }}}
      {{- end }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {{ omit $labels "regioncheck/node" | toJson }}}
      initContainers:
        - name: credentials
          image: {{ quote $image }}
          args: [nodes, copy-credentials, /secret, /credentials/node]
          securityContext: {{ toJson $confined }}
          volumeMounts: [{name: secret, mountPath: /secret, readOnly: true}, {name: credentials, mountPath: /credentials}]
      containers:
        - name: {{ .role }}
          image: {{ quote $image }}
          args:
            - {{ .role }}
            - --credentials=/credentials/node
            - --listen-ops=:9400
            {{- if $role.diskSize }}
            - --data=/data/ledger
            {{- end }}
            {{- if $role.tlsSecret }}
            - --tls-cert=/tls/tls.crt
            - --tls-key=/tls/tls.key
            {{- end }}
            {{- range $role.options }}
            - {{ quote . }}
            {{- end }}
          envFrom: {{ toJson $role.envFrom }}
          resources: {{ toJson $role.resources }}
          securityContext: {{ toJson $confined }}
          ports: [{name: ops, containerPort: 9400}]
          readinessProbe: {httpGet: {scheme: HTTPS, port: ops, path: /readyz}, periodSeconds: 2}
          volumeMounts:
            - {name: credentials, mountPath: /credentials}
            - {name: tmp, mountPath: /tmp}
            {{- if $role.diskSize }}
            - {name: data, mountPath: /data}
            {{- end }}
            {{- if $role.tlsSecret }}
            - {name: tls, mountPath: /tls, readOnly: true}
            {{- end }}
      volumes:
        - {name: secret, secret: {secretName: {{ quote $name }}, optional: true}}
        - {name: tmp, emptyDir: {}}
        {{- with $role.tlsSecret }}
        - {name: tls, secret: {secretName: {{ quote . }}, defaultMode: 0440}}
        {{- end }}
{{- end }}
{{- end }}
{{- if .Values.prober.regions }}
{{- include "regioncheck.prober" (dict "Release" .Release "image" $image "nodes" $nodes "prober" .Values.prober) }}
{{- end }}
