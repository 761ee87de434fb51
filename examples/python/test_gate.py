"""Holds the gate to the cases that every gate must answer alike, and tries forgeries on it. .ci/python runs it."""

import json
import os
import re
import ssl
import subprocess
import tempfile
import threading
import time
import unittest
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from unittest import mock

import jwt
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from jwt.algorithms import OKPAlgorithm
from jwt.utils import base64url_encode

from gate import Device, Gate, KeysUnavailable, Policy, Refused, Want

KEY = Ed25519PrivateKey.generate()
TABLE = json.loads((Path(__file__).parents[2] / "api" / "gate-cases.json").read_text(encoding="utf-8"))
USUAL = TABLE["usual"]


def fields(members: dict[str, Any]) -> dict[str, Any]:
    """Spells the table's names as Python does."""
    return {re.sub("([A-Z])", r"_\1", name).lower(): value for name, value in members.items() if value is not None}


def sign(key: Ed25519PrivateKey = KEY, typ: str = "JWT", kid: str = "own", age: int = 1, **changes: Any) -> str:
    """Returns the token of the usual case, with some claims changed. None removes one."""
    issued = int(time.time()) - age
    claims = {"iat": issued, "exp": issued + 300} | USUAL["claims"] | changes
    present = {name: value for name, value in claims.items() if value is not None}
    return jwt.encode(present, key, algorithm="EdDSA", headers={"typ": typ, "kid": kid})


def answer(call: Callable[..., Any], *args: Any) -> str:
    try:
        result = call(*args)
    except Refused as refusal:
        return refusal.code
    except KeysUnavailable:
        return "no_keys"
    return " ".join(filter(None, result)) if isinstance(result, tuple) else "ok"


def certify(file: Path) -> None:
    """Writes a key for 127.0.0.1, and a certificate that it has signed itself."""
    request = "openssl req -x509 -newkey ed25519 -nodes -keyout - -subj /CN=keys -addext subjectAltName=IP:127.0.0.1"
    file.write_bytes(subprocess.run(request.split(), capture_output=True, check=True).stdout)


class Service(ThreadingHTTPServer):
    def __init__(self, certificate: Path) -> None:
        super().__init__(("127.0.0.1", 0), PublishedKeys)
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(certificate)
        self.socket = tls.wrap_socket(self.socket, server_side=True)
        self.state = "up"
        self.fetches = 0
        self.test_over = threading.Event()


class PublishedKeys(BaseHTTPRequestHandler):
    server: Service

    def do_GET(self) -> None:
        self.server.fetches += 1
        state = self.server.state
        if state == "silent":
            self.server.test_over.wait()
        if state in ("silent", "down"):
            return
        kid = "next" if state == "revoked" else "own"
        jwk = json.loads(OKPAlgorithm.to_jwk(KEY.public_key())) | {"kid": kid, "use": "sig", "alg": "EdDSA"}
        self.send_response_only(200 if self.path == "/v1/keys" else 302)
        self.send_header("Location", "/v1/keys")
        self.end_headers()
        self.wfile.write(b"<html>" if state == "garbled" else json.dumps({"keys": [jwk]}).encode())


class GateTest(unittest.TestCase):
    def setUp(self) -> None:
        certificate = Path(self.enterContext(tempfile.TemporaryDirectory())) / "service.pem"
        certify(certificate)
        self.enterContext(mock.patch.dict(os.environ, SSL_CERT_FILE=str(certificate), no_proxy="127.0.0.1"))
        server = self.service = self.enterContext(Service(certificate))
        self.addCleanup(server.test_over.set)
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        self.addCleanup(server.shutdown)
        self.keys = jwt.PyJWKClient(f"https://127.0.0.1:{server.server_port}/v1/keys")

    def assert_refused(self, words: str, token: str) -> None:
        with self.subTest(words), self.assertRaisesRegex(Refused, words):
            Gate(self.keys).locate(token, Want(**fields(USUAL["want"])), 2500)

    def test_keys_are_not_fetched_through_a_redirect(self) -> None:
        self.keys = jwt.PyJWKClient(self.keys.uri + "/moved")
        with self.assertRaisesRegex(KeysUnavailable, "302"):
            Gate(self.keys).confirmed(sign(), Want(**fields(USUAL["want"])))

    def test_keys_come_only_over_verified_tls(self) -> None:
        with self.assertRaisesRegex(ValueError, "https"):
            Gate(jwt.PyJWKClient(self.keys.uri.replace("https", "http")))
        del os.environ["SSL_CERT_FILE"]
        with self.assertRaisesRegex(KeysUnavailable, "CERTIFICATE_VERIFY_FAILED"):
            Gate(self.keys).confirmed(sign(), Want(**fields(USUAL["want"])))

    def test_it_fetches_keys_as_the_table_says(self) -> None:
        self.assertTrue(TABLE["keyCases"])
        clock = self.enterContext(mock.patch("gate.time", wraps=time))
        clock.monotonic.return_value = 0
        for case in TABLE["keyCases"]:
            self.setUp()
            gate = Gate(self.keys)
            for verb, word in map(str.split, case["steps"]):
                if verb == "service":
                    self.service.state = word
                elif verb == "wait":
                    clock.monotonic.return_value += int(word)
                elif verb == "fetches":
                    self.assertEqual(self.service.fetches, int(word), case)
                else:
                    self.assertEqual(answer(gate.confirmed, sign(kid=verb), Want(**fields(USUAL["want"]))), word, case)

    def test_it_gives_the_tables_answers(self) -> None:
        self.assertTrue(TABLE["cases"])
        gate = Gate(self.keys)
        for changes in TABLE["cases"]:
            case = USUAL | changes
            wanted = fields(USUAL["want"] | case["want"])
            want = Want(policy=Policy(**wanted.pop("policy", {})), **wanted)
            token = sign(age=case["ageSeconds"], **case["claims"])
            device = case["device"] and Device(**fields(case["device"]))
            answers = [
                answer(gate.confirmed, token, want),
                answer(gate.near, token, want, case["nearKm"]),
                answer(gate.locate, token, want, case["nearKm"], device),
            ]
            self.assertEqual(answers, case["gives"], changes)

    def test_another_spelling_of_the_signature_is_refused(self) -> None:
        good = sign()
        for respelt in [good[:-1] + chr(ord(good[-1]) + 1), good[:-8] + "!!!!" + good[-8:], good + "=="]:
            self.assert_refused("altered|could not be verified", respelt)

    def test_a_claim_that_is_empty_or_missing_matches_nothing(self) -> None:
        for name in ["tenant", "sub", "subject_key", "region", "region_hash", "context"]:
            want = Want(**fields(USUAL["want"] | {"regionHash": USUAL["claims"]["region_hash"]}))
            for other in ["", None]:
                changes: dict[str, Any] = {name: other}
                with self.assertRaisesRegex(Refused, f"its {name} is"):
                    Gate(self.keys).locate(sign(**changes), want, 2500)

    def test_a_lab_can_be_asked_for(self) -> None:
        gate, want = Gate(self.keys, lab=True), Want(**fields(USUAL["want"]))
        self.assertEqual(answer(gate.confirmed, sign(speed=20.5), want), "ok")

    def test_a_forgery_is_refused(self) -> None:
        good, bad = sign().split("."), sign(outcome="REJECTED").split(".")
        unsigned = jwt.encode({}, "", algorithm="none", headers={"kid": "own"}).split(".")[0]
        self.assert_refused("verification failed", sign(key=Ed25519PrivateKey.generate()))
        self.assert_refused("verification failed", f"{bad[0]}.{good[1]}.{bad[2]}")
        self.assert_refused("not allowed", f"{unsigned}.{good[1]}.")
        self.assert_refused("signing key", sign(kid="revoked"))
        self.assert_refused("its iss", sign(iss="other"))
        self.assert_refused("not a verdict", sign(typ="regioncheck-head+jwt"))
        self.assert_refused("segments", "")
        self.assert_refused("not ASCII", "\ud83d")
        self.assert_refused("could not be verified", base64url_encode(b"[" * 5000).decode() + "..")
