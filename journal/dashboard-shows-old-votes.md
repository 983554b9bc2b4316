# The dashboard showed old votes and readiness as current

**Found by** a model that read the dashboard's code. The votes were reproduced on four validators, and the readiness in a browser test.

**Symptom.** With two of four validators paused, the page showed all four as voting and 100% live power during the halt. A node that was not current, unless it was catching up, showed its stored readiness without comment.

**Cause.** A vote ages by height, so it stays recent while no block commits.

**Fix.** A voting node that is not current, although its recent votes form a quorum, shows the votes of others as not observed. The readiness of a node that is not current names its height.

**Suspicions that were wrong.** Such a node already refused the search for an account. The badge left green at once when the quorum was killed, and after 4 s when it was paused, which is when the node stops being current.

**Test.** `TestNodeThatIsNotCurrentPresentsNoOldVotesOrReadiness`.
