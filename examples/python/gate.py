"""A gate for regioncheck's verdicts. It needs PyJWT 2.6 or later, with cryptography."""

import ipaddress
import json
import math
import re
import threading
import time
import urllib.request
from collections.abc import Sequence
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Any

import jwt
from jwt.utils import base64url_decode, base64url_encode

# A verdict with a lower signal speed, in km per ms, comes from a lab's slowed map.
LEAST_SPEED = 205
# How far ahead of this machine's clock a verdict may be dated, in seconds.
CLOCK_SLACK = 60
MAX_DEVICE_AGE = 120
MAX_NEAR_KM = 20_000
EARTH_RADIUS_KM = 6371.0088
WAIVERS = ("anchor", "survive_liar")
STATED_DOUBTS = ("impossible_travel", "device_flagged", "device_stale")
# The doubts that stop a CONFIRMED. That a device is missing or vague says nothing against one.
AGAINST_CONFIRMED = (*STATED_DOUBTS, "device_outside", "device_contradicted")
# The published keys are fetched again in the background after RENEW_AFTER seconds. They are used only if a fetch that began
# within ASK_WITHIN has ended. So only a gate that has just found itself cut off uses older ones, for KEYS_LIFE at most.
KEYS_LIFE, ASK_WITHIN, RENEW_AFTER = 300, 60, 30
# A fetch's result stands for REFETCH_PAUSE, so that made-up key ids and outages cause few requests.
REFETCH_PAUSE, FETCH_TIMEOUT = 1, 5

Claims = dict[str, Any]
Network = ipaddress.IPv4Network | ipaddress.IPv6Network


@dataclass(frozen=True, kw_only=True)
class Policy:
    """The least that the challenge must have asked for. waive lists the waivers to accept."""

    min_verifiers: int = 0
    two_anchors: bool = False
    waive: Sequence[str] = ()
    # These two apply unless they are waived.
    anchor: bool = False
    survive_liar: bool = False


@dataclass(frozen=True, kw_only=True)
class Want:
    """What the verdict must be about. All of it comes from your own records, and none from the verdict."""

    tenant: str
    subject: str
    region: str
    context: str
    # The enrolled key is required. any_subject_key waives it, and lets an accomplice's key pass.
    subject_key: str | None = None
    any_subject_key: bool = False
    # The address that the subject's own request came from, a prefix, or a list of them.
    address: str | list[str] | None = None
    region_hash: str | None = None
    zones_hashes: list[str] | None = None
    # Takes the device's word that it is clear of the region's exclusion zones. A faked position then passes from inside one.
    zones_by_device: bool = False
    # Those of STATED_DOUBTS that Gate.near lets through.
    near_despite: Sequence[str] = ()
    # Those of AGAINST_CONFIRMED that do not stop a CONFIRMED. Each may be the only sign that the key is on a rented machine.
    confirmed_despite: Sequence[str] = ()
    # The widest limit on the gap that the challenge may have been asked with. A gate always holds a verdict to its ask's.
    max_tcp_gap_ms: int | None = None
    data: str | None = None
    policy: Policy = Policy()
    max_age_ms: float = math.inf


@dataclass(frozen=True, kw_only=True)
class Device:
    """What the subject's own location check says. position has lat and lon."""

    position: dict[str, float]
    accuracy_km: float
    km_inside: float


class Refused(Exception):
    """code is bad_want, forged, mismatch, stale, lab, not_confirmed, doubted, not_near or not_clear."""

    def __init__(self, code: str, why: str) -> None:
        super().__init__(why)
        self.code = code


class KeysUnavailable(Exception):
    """The published keys could not be fetched. That says nothing about the token, so try again."""


def require(holds: object, code: str, why: str) -> None:
    if not holds:
        raise Refused(code, why)


class NoRedirect(urllib.request.HTTPRedirectHandler):
    def redirect_request(self, *_: Any, **__: Any) -> None:
        return None


def refuse_redirects() -> None:
    """Call it at the start. urllib would follow a redirect even to plain HTTP, and take the API key along."""
    urllib.request.install_opener(urllib.request.build_opener(NoRedirect))


class KeyCache:
    """A gate's copy of the published keys. It is safe for concurrent use.

    It takes only the settings of PyJWT's client, since some versions of that have no timeout, and forget their keys in an outage.
    """

    def __init__(self, client: jwt.PyJWKClient) -> None:
        if not client.uri.startswith("https://"):
            raise ValueError("the published keys need an https:// URL, or anyone on the way could publish their own")
        self._client = client
        self._lock = threading.Lock()
        self._keys: dict[str, Any] = {}
        self._fetched_at = -math.inf
        # When the latest fetch that has ended began, or the latest wait that failed.
        self._tried_at = -math.inf
        # The latest fetch, which callers share until _next_fetch_at.
        self._fetch: Future[dict[str, Any]] = Future()
        self._next_fetch_at = -math.inf

    def get(self, kid: str) -> Any:
        """Returns None if no such key is published."""
        with self._lock:
            now = time.monotonic()
            if self._holds(kid, KEYS_LIFE) and now - self._tried_at < ASK_WITHIN:
                if not self._holds(kid, RENEW_AFTER):
                    self._renew()
                return self._keys[kid]
            fetch = self._renew()
        try:
            return fetch.result(FETCH_TIMEOUT).get(kid)
        except Exception as error:
            with self._lock:
                self._tried_at = now
                if self._holds(kid, KEYS_LIFE):
                    return self._keys[kid]
            raise KeysUnavailable(f"could not fetch the published keys: {error!r}") from error

    def _holds(self, kid: str, max_age: float) -> bool:
        """Needs the lock."""
        return kid in self._keys and time.monotonic() - self._fetched_at < max_age

    def _renew(self) -> Future[dict[str, Any]]:
        """Needs the lock."""
        now = time.monotonic()
        if now >= self._next_fetch_at:
            self._fetch = Future()
            self._next_fetch_at = now + FETCH_TIMEOUT + REFETCH_PAUSE
            threading.Thread(target=self._run, args=[self._fetch, now], daemon=True).start()
        return self._fetch

    def _run(self, fetch: Future[dict[str, Any]], began: float) -> None:
        try:
            keys, failure = self._download(), None
        except Exception as error:
            keys, failure = {}, error
        with self._lock:
            # After its time is up, a later fetch may have brought newer keys.
            if fetch is self._fetch:
                self._next_fetch_at = time.monotonic() + REFETCH_PAUSE
                self._tried_at = began
                if failure is None:
                    self._keys, self._fetched_at = keys, began
        if failure is None:
            fetch.set_result(keys)
        else:
            fetch.set_exception(failure)

    def _download(self) -> dict[str, Any]:
        request = urllib.request.Request(self._client.uri, headers=getattr(self._client, "headers", {}))
        context = getattr(self._client, "ssl_context", None)
        opener = urllib.request.build_opener(NoRedirect, urllib.request.HTTPSHandler(context=context))
        with opener.open(request, timeout=FETCH_TIMEOUT) as answer:
            return {key["kid"]: jwt.PyJWK(key).key for key in json.load(answer)["keys"] if key.get("crv") == "Ed25519"}


class Gate:
    """Share one. Its methods raise Refused for a token that must not pass, and KeysUnavailable if they cannot tell."""

    def __init__(self, keys: jwt.PyJWKClient, lab: bool = False) -> None:
        self._keys = KeyCache(keys)
        self.lab = lab

    def confirmed(self, token: str, want: Want) -> Claims:
        """Returns the claims of a fresh CONFIRMED for what is wanted, with no doubt against it. Other languages call it pass."""
        claims = self._read(token, want)
        require(at_address(claims, want), "mismatch", "its verifiers saw another address")
        require(claims["outcome"] == "CONFIRMED", "not_confirmed", f"it is {claims['outcome']}")
        require(clear_of_zones(claims, want), "not_clear", "it is not proven clear of the zones")
        doubt = confirmed_doubt(claims, asked_device(claims), want.confirmed_despite)
        require(not doubt, "doubted", f"it has the doubt {doubt}")
        return claims

    def near(self, token: str, want: Want, km: float) -> Claims:
        """Returns the claims of a fresh verdict that proves the key within km of the region, even if outside it.

        It refuses impossible travel and a flagged or stale device, and a CONFIRMED for the doubts that confirmed does.
        """
        check_distance(km)
        claims = self._read(token, want)
        require(at_address(claims, want), "mismatch", "its verifiers saw another address")
        require(bound_km(claims, want) <= km, "not_near", f"it does not prove the key within {km} km")
        require(clear_of_zones(claims, want), "not_clear", "it is not proven clear of the zones")
        if claims["outcome"] == "CONFIRMED":
            doubt = confirmed_doubt(claims, asked_device(claims), [*want.near_despite, *want.confirmed_despite])
        else:
            doubt = "tcp_gap" if has_tcp_gap(claims) else stated_doubt(claims, want.near_despite)
        require(not doubt, "not_near", f"it has the doubt {doubt}")
        return claims

    def locate(self, token: str, want: Want, near_km: float, device: Device | None = None) -> tuple[str, str | None]:
        """Returns confirmed, near or neither, and the doubt. The device is by default the one that the ask had."""
        check_distance(near_km)
        if device:
            on_earth = abs(device.position["lat"]) <= 90 and abs(device.position["lon"]) <= 180
            valid = on_earth and 0 < device.accuracy_km < math.inf and math.isfinite(device.km_inside)
            require(valid, "bad_want", "a device needs a position, an accuracy above zero and a distance inside")
        claims = self._read(token, want)
        wanted_address, is_confirmed = at_address(claims, want), claims["outcome"] == "CONFIRMED"
        if claims["reason"] == "address_mismatch" or (claims.get("addresses") and not wanted_address):
            return "neither", "other_address"
        bound = 0 if is_confirmed else bound_km(claims, want)
        if not wanted_address or bound == math.inf:
            return "neither", "unmeasured"
        if bound > near_km:
            return "neither", "too_far"
        if has_tcp_gap(claims):
            return "neither", "tcp_gap"
        if claims.get("zones", {}).get("status") == "inside":
            return "neither", "in_zone"
        device = device or asked_device(claims)
        if is_confirmed and (against := confirmed_doubt(claims, device, want.confirmed_despite)):
            return "neither", against
        doubt = stated_doubt(claims) or device_doubt(claims, device)
        if not clear_of_zones(claims, want):
            # No other doubt stops a CONFIRMED here, but earlier rules signed the first all the same.
            only_zones = is_confirmed and claims.get("rule", 1) >= 7
            return "neither", "zones_unproven" if only_zones or not doubt else doubt
        if is_confirmed:
            return "confirmed", doubt
        return "neither" if doubt else "near", doubt

    def _read(self, token: str, want: Want) -> Claims:
        """Returns the claims of a true, fresh verdict for what is wanted, whatever its outcome and its addresses."""
        check_want(want)
        claims = self._open(token)
        match(claims, want)
        # exp is 1 where a gate that knew nothing of zones, travel or a device's flags would wrongly take the verdict.
        life = claims.get("life_seconds", claims["exp"] - claims["iat"])
        age = time.time() - claims["iat"]
        require(-CLOCK_SLACK <= age < life and age * 1000 <= want.max_age_ms, "stale", f"it was issued {age:.0f} s ago")
        require(claims["speed"] >= LEAST_SPEED or self.lab, "lab", "it comes from a lab")
        return claims

    def _open(self, token: str) -> Claims:
        require(isinstance(token, str) and token.isascii(), "forged", "it is not ASCII text")
        try:
            # The same keys sign other things than verdicts, under other types.
            header = jwt.get_unverified_header(token)
            require(header.get("typ") == "JWT", "forged", "it is not a verdict")
            # PyJWT reads many spellings of one signature, and each would get past a list of spent tokens.
            signature = token.rpartition(".")[2]
            require(base64url_encode(base64url_decode(signature)).decode() == signature, "forged", "its signature is altered")
            key = self._keys.get(header.get("kid", ""))
            require(key, "forged", "its signing key is not published")
            return jwt.decode(token, key, algorithms=["EdDSA"], options={"verify_exp": False, "verify_iat": False})
        except (jwt.InvalidTokenError, RecursionError) as error:
            raise Refused("forged", f"it could not be verified: {error}") from error


def check_distance(km: float) -> None:
    require(0 <= km <= MAX_NEAR_KM, "bad_want", f"the distance must be from 0 to {MAX_NEAR_KM} km")


def check_want(want: Want) -> None:
    networks_of(want)
    policy = want.policy
    require((want.subject_key is None) == want.any_subject_key, "bad_want", "give either subject_key or any_subject_key")
    require(want.max_age_ms > 0, "bad_want", "max_age_ms must be above zero")
    gap_ms = want.max_tcp_gap_ms
    require(gap_ms is None or 1 <= gap_ms <= 10_000, "bad_want", "max_tcp_gap_ms must be from 1 to 10000")
    require(policy.min_verifiers in (0, 4, 5, 6, 7, 8), "bad_want", "min_verifiers must be from 4 to 8")
    require(set(want.near_despite) <= set(STATED_DOUBTS), "bad_want", f"near_despite takes only {STATED_DOUBTS}")
    require(set(want.confirmed_despite) <= set(AGAINST_CONFIRMED), "bad_want", f"confirmed_despite takes {AGAINST_CONFIRMED}")
    for name in policy.waive:
        require(name in WAIVERS and not getattr(policy, name) and not policy.two_anchors, "bad_want", f"cannot waive {name}")


def match(claims: Claims, want: Want) -> None:
    got = {"data": "none"} | claims
    required = {"iss": "regioncheck", "tenant": want.tenant, "sub": want.subject, "region": want.region, "context": want.context}
    optional = {"subject_key": want.subject_key, "region_hash": want.region_hash, "data": want.data}
    for name, wanted in (required | {name: value for name, value in optional.items() if value is not None}).items():
        require(name in got and got[name] == wanted, "mismatch", f"its {name} is {got.get(name)!r}, not {wanted!r}")
    if want.zones_hashes is not None:
        require("zones" in claims and claims["zones"]["hash"] in want.zones_hashes, "mismatch", "its zones are not those wanted")
    if want.max_tcp_gap_ms is not None:
        require(claims.get("max_tcp_gap_ms", math.inf) <= want.max_tcp_gap_ms, "mismatch", "its limit on TCP's gap is too wide")
    # A token states each protection that applied.
    policy = claims.get("policy", {})
    for name in WAIVERS:
        require(policy.get(name) or name in want.policy.waive, "mismatch", f"it waives {name}")
    require(policy.get("two_anchors") or not want.policy.two_anchors, "mismatch", "it needed only one anchor")
    require(max(policy.get("min_verifiers", 0), 4) >= want.policy.min_verifiers, "mismatch", "it needed too few verifiers")


def networks_of(want: Want) -> list[Network]:
    if want.address is None:
        return []
    texts = [want.address] if isinstance(want.address, str) else want.address
    require(1 <= len(texts) <= 8, "bad_want", "give from 1 to 8 addresses")
    return [parse_network(text) for text in texts]


def parse_network(text: str) -> Network:
    """Reads ::ffff:192.0.2.1, as a socket for both IP versions gives it, as 192.0.2.1."""
    require(re.fullmatch(r"[^/%]+(/[1-9][0-9]*)?", text), "bad_want", f"{text!r} is no address or prefix")
    try:
        given = ipaddress.ip_interface(text)
        network: Network = given.network
        if mapped := getattr(given.ip, "ipv4_mapped", None):
            network = ipaddress.IPv4Network((mapped, network.prefixlen - 96), strict=False)
    except ValueError as error:
        raise Refused("bad_want", str(error)) from error
    require(network.prefixlen >= (16 if network.version == 4 else 32), "bad_want", f"{text} is too wide")
    return network


def at_address(claims: Claims, want: Want) -> bool:
    networks, seen = networks_of(want), [ipaddress.ip_address(text) for text in claims.get("addresses", [])]
    return not networks or (bool(seen) and all(any(address in network for network in networks) for address in seen))


def bound_km(claims: Claims, want: Want) -> float:
    """The distance from the region that a verdict proves. The first rule's bounds have no protection."""
    if claims.get("rule", 1) < 2 or claims["counted"] < want.policy.min_verifiers:
        return math.inf
    return float(claims.get("max_km_outside", math.inf))


def has_tcp_gap(claims: Claims) -> bool:
    """Whether the ask had a limit on the gap that is not shown to be met. A key that is proven inside has no need to."""
    return bool(claims["outcome"] != "CONFIRMED" and claims.get("tcp_gap_ms", math.inf) > claims.get("max_tcp_gap_ms", math.inf))


def clear_of_zones(claims: Claims, want: Want) -> bool:
    status = claims["zones"]["status"] if "zones" in claims else "proven_clear"
    return bool(status == "proven_clear" or (status == "device_clear" and want.zones_by_device))


def stated_doubt(claims: Claims, despite: Sequence[str] = ()) -> str | None:
    """A doubt from the ask's previous verdict, or from its device's flags or date."""
    asked = claims.get("device", {})
    holds = {
        "impossible_travel": claims.get("travel", {}).get("impossible"),
        "device_flagged": asked.get("flags"),
        "device_stale": abs(asked.get("age_seconds", 0)) > MAX_DEVICE_AGE,
    }
    return next((doubt for doubt in STATED_DOUBTS if holds[doubt] and doubt not in despite), None)


def confirmed_doubt(claims: Claims, device: Device | None, despite: Sequence[str]) -> str | None:
    """The first doubt that stops a CONFIRMED. It goes by the facts, so that no doubt hides another."""
    doubt = stated_doubt(claims, despite)
    if doubt or not device:
        return doubt
    doubt = "device_outside" if device.km_inside <= 0 else contradiction(claims, device)
    return None if doubt in despite else doubt


def asked_device(claims: Claims) -> Device | None:
    asked = claims.get("device")
    return Device(position=asked["position"], accuracy_km=asked["accuracy_km"], km_inside=asked["km_inside"]) if asked else None


def device_doubt(claims: Claims, device: Device | None) -> str | None:
    if not device:
        return "no_device"
    if device.km_inside <= 0:
        return "device_outside"
    return "device_vague" if device.km_inside < device.accuracy_km else contradiction(claims, device)


def contradiction(claims: Claims, device: Device) -> str | None:
    """It holds for any device once the discs have excluded the ask's: a gate has no discs to test another against."""
    within, excluded = claims.get("within"), claims.get("device", {}).get("excluded")
    overlaps = within and distance_km(device.position, within["centre"]) <= within["radius_km"] + device.accuracy_km
    return None if overlaps and not excluded and claims["outcome"] != "REJECTED" else "device_contradicted"


def distance_km(a: dict[str, float], b: dict[str, float]) -> float:
    lat_a, lat_b, apart = math.radians(a["lat"]), math.radians(b["lat"]), math.radians(b["lon"] - a["lon"])
    haversine = math.sin((lat_b - lat_a) / 2) ** 2 + math.cos(lat_a) * math.cos(lat_b) * math.sin(apart / 2) ** 2
    return 2 * EARTH_RADIUS_KM * math.asin(min(1, math.sqrt(haversine)))
