# Listings of many parts exceed their price

**Found by** the independent check of 0.6.0's clients, on real processes.

**Symptom.** ListParts cost three pages for 1,000 parts, against the documented one. A completion over 4,000 parts cost 17.7 units, by the
code nine listings, against at most three.

**Cause.** A part has two keys, its attempt and its pointer, and `visit_parts` lists 1,000 keys at a time.

**Open.** These options were judged on paper. The nodes do serve each page, so an exemption would let a tenant pass its limit. A page of
20,000 keys exceeds the lister's bound of 1,024, and has the same work. A ListParts that ends after one page breaks clients that expect
1,000 parts, and does not help a completion. One key for each part changes the stored format.

**Test.** `KnownIssueS3Api.ListPartsCostsOnePage` is expected to fail.
