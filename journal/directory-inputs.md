# Crawlers' files, and one identity for each peer

None of eight crawlers' outputs loaded as a directory. On a static network of 12 peers, half of them with two ids, four maps gave one provider
3, 4, 4 and 2 peers instead of 6, and 9 to 19 of the 24 links changed their names. An opt-out by one id left the peer in the map under the other.

## Formats

| Option | Result |
|---|---|
| A parser for each crawler | Not built: it needs a release for each change of a crawler |
| Guess the id and address columns from their values | Not built: the edge list reader guesses, and had again misread two kinds of file |
| Flatten each entry to paths, and let the operator name them | Chosen. Two flags cover the seven recipes |

Only the public formats were consulted, and the test fixtures are written after them. No real crawl was read.

A node record hides its IP address from the opt-out list, so accepting records in the dialer, which was the first attempt, would have dialed
peers that had opted out. The protocol now converts the address in the reader.

Spellings first took the form of the first row. One row with `Europe` then renamed the region that the probers' `--region europe` must match, so the commonest form wins.

Generated variants of three samples showed that a line above the header made a file count as headerless, which skipped 7 of its rows. Replacing
credentials in error messages failed too, for a quoted row that a length limit had cut in the middle of a key. Messages now quote no row.

125,000 entries with four attributes and an opt-out list took 1.7 s on a busy machine. A fast path for ASCII in the case folding, and parsing an IP address before trying
to repair it, together took that to 1.1 s.

## Identity

| Option | Result |
|---|---|
| Make calibration map the first id | It finds aliases by a race of claims. An order would serialize that, and cannot help once the id is no longer listed |
| Merge known aliases into one entry with several addresses | Never tests them again, so a reused id would hide a peer for good |
| Rename at publication, from saved events | Chosen. The verifier calls the same function |

The memory is in the leader's state and not in the previous map. A peer that has opted out is in no map, so the second map after it would have dialed its alias again.

Three rules for attributes were wrong in turn, on real processes or in simulation. Using the earlier map only if the published id is unlisted lost the provider of 5 of 6 peers, whose
other row had it. Using it whenever a row is missing kept a column that the operator had removed. Ignoring it when all ids are listed lost the values of a dead row.

## The grade

A broken crawler's second map was compared with its first, and was good. The baseline is now the latest map that was not degraded for missing peers.
It lapses after 7 days, or a network that has really shrunk would never get a good map again.

## Rules in place of guesses

The reader had grown to 76 regular expressions, and still read a truncated row as port 25. It now has 4. Without tests, the package went from 2,922 to about 1,640 lines,
or from 2,976 to about 2,450 with its subpackages, which include the new search for addresses in attributes.

| Question | Earlier | Now |
|---|---|---|
| The separator | The most frequent one in the first row | The one under which a row has the required columns |
| Where a comment starts | It depended on the column, the field count and a sample of 1,000 rows | At an unquoted ` # `. A wrong cut changes the field count, so the row is counted as skipped |
| Whether a document is one page | 38 patterns of field, parameter and header names. client-40 and 45 were pages that they accepted, and client-47 whole lists that they refused | Any query, paging header or further field needs a matching total, or `--directory-complete` |

The second page of a server that counts from 0 has the same bytes as the only page of one that counts from 1, so no pattern could fix both kinds.
Requiring the flag for every URL was rejected, because a bare list without a query is the documented format.

An attribute with an address at one peer is omitted from all. Omitting only that value would publish the other values of a column of reverse DNS names.
The cost is that one peer with a version such as `0.15.0.1` removes the column until the operator names it.

Of 50 generated variants of a CSV directory, 11 that the earlier reader accepted now give a skipped entry. Each had replaced an address with other text.

The new checks cost time. In three alternating runs on two cores, 125,000 entries took 1.9 to 2.2 s as CSV, against 1.7 to 1.9 s before, and 1.7 to 2.0 s as JSON Lines, against 1.6 to 1.7 s.
