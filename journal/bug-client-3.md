# client-3: undecided pairs biased the churn rate

**Found by** a model-run tester of the clients (`uncertain_links_inflate_churn.py`).

**Symptom.** `trend` overstated churn by up to three times if the later map had uncertain links, and the maximum lifetime was below the truth.

**Cause.** The rate left out undecided pairs, which is right only if a pair's being undecided does not depend on its link. It does, in two ways.
A map withholds only links that it saw, while every closed one stays in `gone`. And a peer that is `undecided_by_default` shows its surviving links, but never a closed one:
with 30% of such peers, a synthetic series had half the true rate.

**Fix.** A link counts only if the later map could have shown it absent. If that map weakens `connectivity`, its listed undecided pairs count as surviving.
In any other map they are at most 0.5% of the candidates, and count neither way, as before. The life table uses the same rule.

**Cost.** None.

**Test**, failing without the fix in all three cases: `TestChurnIsUnbiasedIfUndecidedPairsDependOnSurvival`.

**On real processes.** The case passes.
