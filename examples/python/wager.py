"""Checks one wager against `regionlab demo --stay`, and prints the decision. The gate is in gate.py."""

import argparse
import json
import os
import subprocess
import urllib.request
import uuid
from typing import Any

import jwt

from gate import Gate, Want, refuse_redirects

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--key", required=True, help="the bettor's key file, which is made if it is missing")
parser.add_argument("--device", required=True, metavar="LAT,LON", help="where the bettor's device says that it is")
parser.add_argument("--border", required=True, help="the hash of the border that the regulator has approved")
parser.add_argument("--lab", action="store_true", help="accept verdicts from a slowed map")
flags = parser.parse_args()

URL = os.environ["REGIONCHECK_URL"].split(",")[0]
os.environ["SSL_CERT_FILE"] = os.environ["REGIONCHECK_CA"]  # PyJWT fetches the keys by urllib too.
refuse_redirects()
GATE = Gate(jwt.PyJWKClient(URL + "/v1/keys"), lab=flags.lab)
NEAR_KM = 2500


def post(path: str, body: object) -> Any:
    headers = {"Authorization": "Bearer " + os.environ["REGIONCHECK_API_KEY"], "Content-Type": "application/json"}
    with urllib.request.urlopen(urllib.request.Request(URL + path, json.dumps(body).encode(), headers), timeout=5) as answer:
        return json.load(answer)


def bettor(*args: str, given: str = "") -> str:
    """Stands for the bettor's browser. It exits with 3 for a verdict that is not CONFIRMED, which is no error here."""
    done = subprocess.run(["regioncheck", *args], input=given, stdout=subprocess.PIPE, text=True, check=False)
    if done.returncode not in (0, 3):
        raise SystemExit(done.returncode)
    return done.stdout.strip()


want = Want(
    tenant="northline",
    subject="ann",
    subject_key=bettor("keygen", flags.key),
    region="US-CO",
    region_hash=flags.border,
    context=str(uuid.uuid4()),
    address="127.0.0.1",
)
lat, lon = map(float, flags.device.split(","))
ask = {
    "region": want.region,
    "subject": want.subject,
    "subject_key": want.subject_key,
    "context": want.context,
    "expect_address": want.address,
    "device": {"position": {"lat": lat, "lon": lon}, "accuracy_km": 0.05},
    "near_km": NEAR_KM,
    "trigger": "action",
}
challenge = json.dumps(post("/v1/challenges", ask))
verdict = json.loads(bettor("prove", "-", "--key", flags.key, "--json", given=challenge))
decision, doubt = GATE.locate(verdict["token"], want, NEAR_KM)
print(f"{decision}: {doubt}" if doubt else decision)
