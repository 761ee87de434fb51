#!/usr/bin/env bash
# Text with half of a surrogate pair, as is left when a name is cut to a length, or as a bettor can send in JSON.
# A2, C7: Java must not have a verdict logged under another subject.
# C5: the Python gate must call such a token forged. "Any other error is a failure to fetch the signing keys."
# CONTROL=1: the character is whole. It needs Debian's PyJWT.
. "$(dirname "$0")/rig.sh"
make -s -C "$project/sdk/java" jar OUT="$PWD/java" && /usr/bin/python3 -c 'import jwt' || setup_failed "no Java library, or no PyJWT"
up
[ -z "${CONTROL:-}" ] && length=4 text='"\ud83d"' || length=5 text='"\ud83d\ude00"'
java -cp $JARS "$ours/Cut.java" $KEY $length || setup_failed "Java failed"
others=$(tenant audit --subject 'ann?' --json | wc -l)
python=$(PYTHONPATH=$project/examples/python /usr/bin/python3 - "$text" $C1 <<'P'
import json, sys
import gate, jwt
want = gate.Want(tenant="north", subject="ann", region="US", context="", any_subject_key=True)
try:
    gate.Gate(jwt.PyJWKClient(sys.argv[2] + "/v1/keys")).confirmed(json.loads(sys.argv[1]), want)
except Exception as error:
    print(getattr(error, "code", type(error).__name__))
P
)
said="the subject \"ann?\" has $others verdicts, and the Python gate gave $python"
[ $others = 0 ] && [ "$python" = forged ] && holds "$said"
broken "$said"
