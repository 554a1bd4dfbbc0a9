# A trial of pledges, by someone who wrote none of them

[Pledges](../pledges.md) and [the quicker election](../word-of-a-death.md) were read for holes, and then tried on three real roots with a folder as their vault.
The reading found three faults, and the trial showed each. Two lost confirmed writes. All are fixed.

**Method.** A client at each root made a token every 0.7 s, and another listed them ten times a second. Each list had to have every token that was confirmed before it was asked for. No `version` could go back, no term could have two leaders, and all three had to work once the faults were over.
A firewall cut each direction between roots by itself, and each root reached the vault by a link of its own. An image was a root's data and keys. A reboot was a kill and a copied `witness`. The script was not kept.

## Histories

P has pledged to H, and T is down. Each ran once on each build.

| History | At 10808c45 | With b0957149 |
|---|---|---|
| P and H reboot in turn, six times, four of them from an image | Writes go on within 2.3 s | Within 2.4 s |
| P returns from an image that is older than its pledge, and than writes that only it and T had taken then | Admitted, and nothing is lost | The same |
| P and T both return from images while H is cut off | They wait for H | The same |
| H is cut off, and P and T go on. One of those returns from an image, with only H. Also with H paused | It waits, though H still holds the pledge | The same |
| P loses H and the vault, and T returns | 503 until the vault is back | The same |
| The vault falls behind, and P returns from an image | No pledge is held, and it waits | The same |
| H is cut off. P starts with `--trust-disk` on a sound disk, and goes on with T. It later returns from an image, with only H | **H vouched. Up to 14 confirmed tokens were missing, a term had two leaders, and the group did not heal** | It waits |
| The same, but P is given an empty vault, and its image has the first | **The same, with 8 tokens** | P does not go on with T |
| H and the vault are gone, P starts once with `--trust-disk`, and then without | **503 again** | It works |

## Random faults

Each run had 300 s of kills, reboots, images, cuts, pauses and lost vaults. Only one root at a time had forgotten anything.

| Build | Runs | Steps | Terms | Admitted by a pledge | Writes | Lists | Wrong |
|---|---|---|---|---|---|---|---|
| 10808c45 | 8 | 1,093 | 142 | 74 | 5,191 | 34,005 | None |
| With b0957149 | 4 | 545 | 77 | 34 | 2,609 | 17,588 | None |

They draw no step of an operator's, and so could not have found the three faults. Nor could the pledges' own simulation, which has one vault and no `--trust-disk`.

**Not tried:** an S3 store, a real power cut, or the replacement of a root while a pledge stands. The quicker election had no history of its own: it only asks for a pre-vote, and only at a root that may stand.
