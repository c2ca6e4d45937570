# geth-29: a receipt before its partner's echo counted as a direct transit

**Found by** reading the code. It is reproduced with constructed observations, and was not seen on real nodes.

**Symptom.** `CollectDirectTransits` returned a negative transit. Two such layers could satisfy a link's rule for direct transits, and keep its upper delay bound too low.

**Cause.** A transit starts at the partner's echo, and only its upper limit was checked. A negative one proves that the echo was late.

**Fix.** That partner has no direct transit in the layer. Its positive transits start at the same echo, so they are dropped too.
An echo that is late by less than the transit still goes unnoticed, which is why a link needs two.

**Cost.** Such a layer does not count toward the two direct transits. A map of 5 listed real nodes still had all 7 links.

**Test.** `TestLateEchoGivesNoDirectTransit` fails without the fix.
