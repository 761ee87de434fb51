from more import *

program["default"] = OLD
store(); up(3)
program["tool"] = RC
for n in replicas + coordinators:
    stop(n); program[n] = RC; start(n); must("a healthy cluster", healthy)
backed_up()
if recover(*["--keep-authority"] * CONTROL).returncode: setup_failed("the recovery")
if within(40, serves) and "Cluster version 4 is active" in out(rc("status")): held("the upgrade goes on")
gone = [n for n in verifiers if nodes[n].poll() is not None]
if not gone: setup_failed("no verdict, though the verifiers run")
broken(f"recover said nothing of the version, no check is served, and {len(gone)} of 5 verifiers exit: " + open(gone[0] + ".log").read().splitlines()[-1])
