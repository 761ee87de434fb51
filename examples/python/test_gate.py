"""Each comparison of the gate, on tokens that differ from a good one in one thing. .ci/python runs it."""

import json
import threading
import time
import unittest
from dataclasses import replace
from http.server import BaseHTTPRequestHandler, HTTPServer
from typing import Any

import jwt
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from jwt.algorithms import OKPAlgorithm

from gate import Refused, Want, decide, refuse_redirects

KEY = Ed25519PrivateKey.generate()
WANT = Want(
    tenant="northline",
    subject="zoë",
    subject_key="ed25519:zoe",
    region="US-CO",
    region_hash="abc",
    context="wager 1",
    address="192.0.2.1",
    near_km=2500,
)


def sign(key: Ed25519PrivateKey = KEY, typ: str = "JWT", kid: str = "own", age: int = 1, **changes: Any) -> str:
    """Returns the token of a home in Denver, with some claims changed. None removes one."""
    issued = int(time.time()) - age
    claims = {
        "iss": "regioncheck",
        "iat": issued,
        "exp": issued + 300,
        "tenant": "northline",
        "sub": "zoë",
        "subject_key": "ed25519:zoe",
        "region": "US-CO",
        "region_hash": "abc",
        "context": "wager 1",
        "addresses": ["192.0.2.1"],
        "speed": 205,
        "outcome": "INCONCLUSIVE",
        "near_km": 2500,
        "decision": "near",
    } | changes
    present = {name: value for name, value in claims.items() if value is not None}
    return jwt.encode(present, key, algorithm="EdDSA", headers={"typ": typ, "kid": kid})


class PublishedKeys(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        jwk = json.loads(OKPAlgorithm.to_jwk(KEY.public_key())) | {"kid": "own", "use": "sig", "alg": "EdDSA"}
        self.send_response_only(200 if self.path == "/v1/keys" else 302)
        self.send_header("Location", "/v1/keys")
        self.end_headers()
        self.wfile.write(json.dumps({"keys": [jwk]}).encode())


class GateTest(unittest.TestCase):
    def setUp(self) -> None:
        server = self.enterContext(HTTPServer(("127.0.0.1", 0), PublishedKeys))
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        self.addCleanup(server.shutdown)
        self.keys = jwt.PyJWKClient(f"http://127.0.0.1:{server.server_port}/v1/keys")

    def assert_refused(self, words: str, token: str, want: Want = WANT) -> None:
        with self.subTest(words), self.assertRaisesRegex(Refused, words):
            decide(token, self.keys, want)

    def test_keys_are_not_fetched_through_a_redirect(self) -> None:
        refuse_redirects()
        self.keys = jwt.PyJWKClient(self.keys.uri + "/moved")
        self.assert_refused("302", sign())

    def test_the_signed_decision_comes_back(self) -> None:
        for decision, doubt in [("near", None), ("confirmed", "device_vague"), ("neither", "too_far")]:
            self.assertEqual(decide(sign(decision=decision, doubt=doubt), self.keys, WANT), (decision, doubt))

    def test_a_verdict_about_something_else_is_refused(self) -> None:
        for name in ["tenant", "sub", "subject_key", "region", "region_hash", "context", "near_km"]:
            for other in [5000 if name == "near_km" else "other", "", None]:
                changes: dict[str, Any] = {name: other}
                self.assert_refused(f"its {name} is", sign(**changes))

    def test_another_spelling_of_the_signature_is_refused(self) -> None:
        good = sign()
        for respelt in [good[:-1] + chr(ord(good[-1]) + 1), good[:-8] + "!!!!" + good[-8:], good + "=="]:
            self.assert_refused("altered|could not be verified", respelt)

    def test_a_forgery_is_refused(self) -> None:
        good, bad = sign().split("."), sign(decision="neither").split(".")
        unsigned = jwt.encode({}, "", algorithm="none", headers={"kid": "own"}).split(".")[0]
        self.assert_refused("verification failed", sign(key=Ed25519PrivateKey.generate()))
        self.assert_refused("verification failed", f"{bad[0]}.{good[1]}.{bad[2]}")
        self.assert_refused("not allowed", f"{unsigned}.{good[1]}.")
        self.assert_refused("signing key", sign(kid="revoked"))
        self.assert_refused("issuer", sign(iss="other"))
        self.assert_refused("not a verdict", sign(typ="regioncheck-head+jwt"))
        self.assert_refused("segments", "")

    def test_its_age_is_limited(self) -> None:
        self.assert_refused("too old", sign(age=301), replace(WANT, max_age_seconds=3600))
        self.assert_refused("too old", sign(age=20), replace(WANT, max_age_seconds=10))
        self.assert_refused("not yet valid", sign(age=-3600))
        self.assertEqual(decide(sign(age=-50), self.keys, WANT), ("near", None))

    def test_no_waiver_is_accepted(self) -> None:
        for waiver in ["anchor", "survive_liar"]:
            self.assert_refused("waives", sign(waived=[waiver]))

    def test_a_lab_must_be_asked_for(self) -> None:
        self.assert_refused("from a lab", sign(speed=204))
        self.assertEqual(decide(sign(speed=20.5), self.keys, replace(WANT, lab=True)), ("near", None))

    def test_the_verifiers_must_have_seen_only_the_subjects_address(self) -> None:
        for seen, wanted, answer in [
            (["192.0.2.2"], "192.0.2.1", ("neither", "other_address")),
            (["192.0.2.1", "192.0.2.2"], "192.0.2.1", ("neither", "other_address")),
            (None, "192.0.2.1", ("neither", "unmeasured")),
            (["192.0.2.1"], "::ffff:192.0.2.1", ("near", None)),
            (["2001:db8::1"], "2001:DB8:0::1", ("near", None)),
        ]:
            self.assertEqual(decide(sign(addresses=seen), self.keys, replace(WANT, address=wanted)), answer, seen)
