# Guards of inference

Each guard below was deleted in turn, and the tests of its package were run. The table names the first test that failed. The
random soundness test of package `infer` was left out, so that each guard needs a test of its own.

Four guards survived the first run: a hit after the check, an unaccounted peer between two holders, a link that closed around the
instant, and a changed delay. The test of the third passed without its guard, because the absence still awaited its horizon and was
undecided for that reason. Three guards that were added or changed later survived too. All seven got a test.

| Guard | Test that fails without it |
|---|---|
| An absence needs the source's echo | `TestAbsenceRequiresEchoedMarkerAndHeldDecoy` |
| An absence needs the source to hold its marker | `TestAbsenceRequiresEchoedMarkerAndHeldDecoy` |
| An absence needs the sink to hold its decoy | `TestStrictProofRequiresEveryPossibleCarrierAccountedFor` |
| A sink that is hit after the check shows no absence | `TestHitAfterTheCheckPreventsAbsence` |
| An unconfirmed sink shows no absence | `TestAbsenceRequiresEchoedMarkerAndHeldDecoy` |
| An unconfirmed source shows no absence | `TestAbsenceRequiresEchoedMarkerAndHeldDecoy` |
| A sink must have shown a replacement | `TestSinkWithoutReplacementShowsNoAbsence` |
| A stored verdict respects the levels | `TestRetractionMatchesCountingOfVerdicts` |
| An echo must precede the check | `TestStrictProofRequiresEveryPossibleCarrierAccountedFor` |
| A peer that echoes two markers is unaccounted for | `TestStrictProofRequiresEveryPossibleCarrierAccountedFor` |
| A sink's echo of its decoy does not account for it | `TestStrictProofRequiresEveryPossibleCarrierAccountedFor` |
| An unaccounted source or sink voids the proof | `TestStrictProofRequiresEveryPossibleCarrierAccountedFor` |
| A path of several unaccounted peers voids it | `TestUnaccountedPeersVoidOnlyProofsThatTheyCouldCarry` |
| An unaccounted peer can carry from any holder | `TestUnaccountedPeerBetweenTwoHoldersVoidsStar` |
| A link of an unaccounted peer counts after it closes | `TestUnaccountedPeerVoidsProofEvenAfterItsLinkCloses` |
| A star's sink is absent with each holder | `TestProofsRestOnConfirmedAbsencesOnly` |
| A star's holders are sinks | `TestUnstagedHolderVoidsStar` |
| A later absence does not cover a link's lifetime | `TestLinkBetweenHoldersVoidsStarEvenAfterItCloses` |
| A joiner voids recent proofs | `TestJoinerVoidsRecentProofsOnceItAnswers` |
| A returning peer voids them too | `TestDepartedPeerVoidsNothingUnlessItReturns` |
| A vanished member is unaccounted for | `TestDelistedMemberVoidsExclusiveProofs` |
| A relay by a non-member is reported | `TestRelayByPeerThatIsNoMemberIsReported` |
| An absence ends a pair's proofs | `TestRetractionRestoresSlowLinkWithoutDetectingRelay` |
| The first proof precedes the instant | `TestTwoProofsMustBeIndependent` |
| The second proof follows it | `TestTwoProofsMustBeIndependent` |
| Two probers observed them | `TestTwoProofsMustBeIndependent` |
| The second proof is exclusive | `TestSecondProofMustBeExclusive` |
| After a detection the first is exclusive too | `TestDetectionWithdrawsTheInstantAndRequiresExclusiveFirstProofs` |
| A detection withdraws the instant | `TestDetectionWithdrawsTheInstantAndRequiresExclusiveFirstProofs` |
| A second star needs rechecks | `TestTwoProofsMustBeIndependent` |
| A recheck follows the star's check | `TestStarIsSecondProofOnlyWithLaterAbsence` |
| A cited recheck is confirmed | `TestRecheckIsRequestedUntilItsHorizonConfirmsIt` |
| `strict_proofs` forbids second stars | `TestStarIsSecondProofOnlyWithLaterAbsence` |
| An unconfirmed decoy retracts the absence | `TestAbsenceCountsAtOnceAndIsRetractedWithoutHorizonRecord` |
| An early horizon query confirms nothing | `TestOnlyTimelyRecordOfListedBatchAndLayerConfirms` |
| A skipped batch is retracted | `TestOnlyTimelyRecordOfListedBatchAndLayerConfirms` |
| A retraction voids cached proofs | `TestProofsRestOnConfirmedAbsencesOnly` |
| A retraction voids cached statuses | `TestRetractionVoidsFirstProof` |
| A pair left with pending verdicts is unconfirmed | `TestRetractionMatchesCountingOfVerdicts` |
| A cited star rests on confirmed absences | `TestProofsRestOnConfirmedAbsencesOnly` |
| So does a proof beside unaccounted peers | `TestProofsRestOnConfirmedAbsencesOnly` |
| Many confirmed closures stop the sweep | `TestManyConfirmedClosuresAreReported` |
| So do intermittent pairs in exclusive batches | `TestIntermittentPairsInExclusiveBatchesRevealRelay` |
| Excess returns count as relays | `TestPairsThatPassAgainInExclusiveBatchesMakeRelaysCount` |
| An unconfirmed absence is published as undecided | `TestWhatRestsOnUnconfirmedAbsencesIsUndecided` |
| A link that closed around the instant is undecided | `TestSlowClosedAndChangedLinksAreUndecided` |
| Only confirmed proofs are published | `TestWhatRestsOnUnconfirmedAbsencesIsUndecided` |
| A link whose delay changed is withheld | `TestSlowClosedAndChangedLinksAreUndecided` |
| Too many expected false links refuse the map | `TestHiddenRelaysThatKeepChannelsAreMostlyRefused` |
| A retracted recheck ends the status of its link | `TestUnrequestedRecheckIsRetractedToo` |
| An unaccounted peer's new link proves no absent pair | `TestNewLinkOfUnaccountedPeerProvesNoAbsentPair` |
