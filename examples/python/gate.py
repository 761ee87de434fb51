"""Reads the decision in a regioncheck verdict. It needs PyJWT 2.6 or later, with cryptography."""

import ipaddress
import time
import urllib.request
from dataclasses import dataclass
from typing import Any

import jwt
from jwt.utils import base64url_decode, base64url_encode

# A verdict with a lower signal speed, in km per ms, comes from a lab's slowed map.
LEAST_SPEED = 205
# How far ahead of this machine's clock a verdict may be dated, in seconds.
CLOCK_SLACK = 60


@dataclass(frozen=True, kw_only=True)
class Want:
    """What the verdict must be about. All of it comes from your own records, and none from the verdict."""

    tenant: str
    subject: str
    subject_key: str
    region: str
    region_hash: str
    context: str
    # The address that the subject's own request came from.
    address: str
    near_km: float
    max_age_seconds: float = 300
    lab: bool = False


class Refused(Exception):
    """The token is stale or about something else, or its signature could not be verified."""


class NoRedirect(urllib.request.HTTPRedirectHandler):
    def redirect_request(self, *_: Any, **__: Any) -> None:
        return None


def refuse_redirects() -> None:
    """Call it at the start. urllib, by which PyJWT fetches the keys, would follow a redirect even to plain HTTP."""
    urllib.request.install_opener(urllib.request.build_opener(NoRedirect))


def decide(token: str, keys: jwt.PyJWKClient, want: Want) -> tuple[str, str | None]:
    """Returns the decision, which is confirmed, near or neither, and its doubt."""
    try:
        # The same keys sign other things than verdicts, under other types.
        if jwt.get_unverified_header(token).get("typ") != "JWT":
            raise Refused("it is not a verdict")
        # PyJWT reads many spellings of one signature, and each would get past a list of spent tokens.
        signature = token.rpartition(".")[2]
        if base64url_encode(base64url_decode(signature)).decode() != signature:
            raise Refused("its signature has been altered")
        key = keys.get_signing_key_from_jwt(token).key
        claims = jwt.decode(token, key, algorithms=["EdDSA"], issuer="regioncheck", leeway=CLOCK_SLACK)
    except (jwt.InvalidTokenError, jwt.PyJWKClientError) as error:
        raise Refused(f"it could not be verified: {error}") from error

    for name, wanted in {
        "tenant": want.tenant,
        "sub": want.subject,
        "subject_key": want.subject_key,
        "region": want.region,
        "region_hash": want.region_hash,
        "context": want.context,
        "near_km": want.near_km,
    }.items():
        if name not in claims or claims[name] != wanted:
            raise Refused(f"its {name} is {claims.get(name)!r}, not {wanted!r}")
    if time.time() >= min(claims["exp"], claims["iat"] + want.max_age_seconds):
        raise Refused("it is too old")
    if claims.get("waived"):
        raise Refused(f"it waives {claims['waived']}")
    if claims["speed"] < LEAST_SPEED and not want.lab:
        raise Refused("it comes from a lab")

    seen = {parse_address(text) for text in claims.get("addresses", [])}
    if seen != {parse_address(want.address)}:
        return "neither", "other_address" if seen else "unmeasured"
    return claims["decision"], claims.get("doubt")


def parse_address(text: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address:
    """Reads ::ffff:192.0.2.1, as a socket for both IP versions gives it, as 192.0.2.1."""
    address = ipaddress.ip_address(text)
    return getattr(address, "ipv4_mapped", None) or address
