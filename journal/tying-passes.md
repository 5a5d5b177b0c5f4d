# Tying a pass to its holder

**Problem.** A pass worked for any tablet for 24 hours, and a lease was such a pass for the whole catalogue. One tablet could keep withdrawn films open to the whole fleet, even after its own revocation.
The tie must not tell the origin who watches what, since a look-up through an access point names no tablet.

| option | why not |
| --- | --- |
| Sign the tablet's name | The origin learns who looks up what |
| Sign a hash of the name and the nonce | The origin has the nonce, and can try a fleet's names in milliseconds |
| Tie it to the credential's key | The same, and enrolling a tablet again would end its views |
| Let the tablet make its nonce from a secret and its name | No server could tell that from a random nonce, so a tablet could still ask for a pass that works for anybody |
| **The server that sees the tablet makes the tie** | Chosen |

**How.** The access point, or the origin for a look-up over cellular, draws a salt. The origin signs a hash of the salt and the caller's name. The salt is put beside the signature, outside what is signed.
A tablet keeps and shows the answer as it came, so the tablets of the release before carry the salt without knowing, and a restart loses nothing.

`Pass.ShownBy` is the one check, and `ReadGrounds` calls it. Another's pass counts as none, so an open title still plays. It also takes the salt off, so neither the origin, a neighbour nor the site's disk gets that.
The origin takes an access point's word that it has checked: that role may hold any title anyway. A renewal after a rotation copies the hash, and gets the same salt back.

A lease's pass is put together by the tablet, so there the tablet draws the salt, and the access point hashes it with the name that it sees.

**During an upgrade,** old nodes and sites give passes with no holder, which work as before until their 24 hours end. An old tablet sends no salt for a lease. Its lease is tied all the same, but the origin could guess its name.

**What stays.** Tablets that share a credential are one holder. A caller with no credential, in an open catalogue, gets a pass for anybody. Editions that tablets of one process share carry a pass, so they are now shared only under one credential.

`TestAPassOrALeaseWorksOnlyForItsHolder` shows five kinds of pass in five ways, at a real origin and site.
