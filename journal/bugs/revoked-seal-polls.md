# Agents with data asked each second after a sealing key was revoked

**Found by** an independent reviewer (a model) of the fixes to watched servers.

**How it showed.** After the usual rotation and revocation, an agent opened a connection each second for the rest of its slot, which can be 12 hours. No release had this.

**Cause.** A slot keeps the key that it began with. Without that key the refusal was the one for terms that are about to be noted.

**Fix.** The refusal asks for the usual wait between an agent's asks.

**Cost.** A slot whose moment had not come at the revocation is still lost, and counts as missed.

**Test.** `TestAgentsAskNoMoreOftenWhenTheirSlotsSealingKeyIsGone`.
