# Getting a night's titles in

**The problem.** With ladders a night is 9.5 TB, or 14 hours from one publisher, and 4,100 core-hours if it comes as video files. A second machine could not help:
it would cut the same videos, and since x264's bytes differ from run to run, publish each as a new version.

## Sharing a list
| option | why, or why not |
| --- | --- |
| `--part I/N` | Not built. It needs a runner that numbers its jobs, and a slow or dead machine's part waits for it |
| Lock files beside the list | Not built. It needs a shared folder that can be written, and whose locks work |
| **Claims at the origin, as etcd leases** | Chosen. One command everywhere, and machines may come and go |

A claim only saves work. Safety comes from the commit, which names the state of the entry that the publisher saw before it encoded. The loser of a race gets a 412,
finds the winner's entry with the same source hash, and keeps that version. That hash replaced the manifests that each machine kept in its work folder.
With 18 videos on three publishers and three nodes, I killed one publisher and one node and stopped a second publisher. The third had all in after 21 s, and all stayed at version 1 when the second woke.

Every machine must also learn that a title is done without reading it, or N machines read the night N times. So the entry has a stamp of the files' sizes and times.
I first chose rsync's rule, size and modification time, since it works across copies. But an edit that keeps both would then be skipped without a word. With the
change time in the stamp no edit is missed, and copies only cost a reading.

## The bottleneck
Three publishers sent 3 GB to three nodes, each in a network namespace with a link of 1 Gbps (125 MB/s measured), with `bench/publish.sh`.

| change | MB/s | one publisher, 1 GB | MB out of the three nodes |
| --- | --- | --- | --- |
| Before: a publisher keeps to one node | 82, 85 | 57 | 269, 2,144, 4,068 |
| **Uploads go to the node with the fewest under way** | 116, 115 | 91 | 2,079, 2,276, 2,294 |
| And one title is read at a time (in 8277e4c, since removed) | 111, 114 | 95 | |

A node sends what it takes on to both others, so one node's uplink held a publisher to half the link. I expected three titles that are read together to leave the link idle
together, but reading them in turn gained nothing that I could measure. A silent node would hold an upload for 20 s, so a node gets uploads only once it has answered a cheap request.
Sending each chunk from the publisher to every node was not built: it triples the publishers' traffic, and the limit is already the link into a node.

Without a limit on the links, the processors are the limit, and the profile is flat: SHA-256 20%, writing files 15%, AES 13%, and the sockets about 20%. Hashing on each node is a promise, so I left it.

## On separate machines
The first run gave 225 MB/s, beside 115 from one publisher to one node, which said nothing of the limit. The fair ceiling is the same traffic as plain TCP: batches of 16 MB to each node in turn,
which passes them on to both others. Three publishers sent 9.1 GB, once for each row.

| change | nodes' cores | ceiling, MB/s | MB/s | share |
| --- | --- | --- | --- | --- |
| none | 4 | 259 | 181 | 0.70 |
| **Titles are sent one after another,** with all 18 uploads (73a0763) | 4 | 259 | 205 | 0.79 |
| **Healing waits for batches on their way** (92f7793) | 5 | 342 | 249 | 0.73 |
| **A commit waits 2 s for the third node's count** (2994909) | 5 | 342 | 269 | 0.79 |

- Three titles that share a link end together, and the nodes' intake fell by half every 10 s. Reading in turn had not helped, since it was the sending that kept them in step.
- The two faster nodes took in 5% more than was published, and after the change to healing about as much as was sent. Its gain in speed is not known, since the machines changed too.
- A publisher sent up to 6% twice. A commit counted copies on the first two nodes that answered, and on a full link the third, which held the second copy, took over 250 ms.
- Half of a node's processor time was in writing to the page cache. Direct writes were not tried, since some file systems refuse them. Nor was passing a batch on before all of it has come, as the ceiling's relay does.

## Adding rungs
Mixing needs the same stream IDs, tables, timescales, edit lists and timestamps as the package's own rendition.

| option | why, or why not |
| --- | --- |
| Cut the package again like a video file | Not built. It encodes the top rung again, and loses the packager's keys, breaks and sound groups |
| Have ffmpeg package the new rungs alike | Not built. It needs an option for each habit of each packager, and has none for some |
| **Encode each segment's frames alone, and put them into the original segment** | Chosen. All but the picture is the same by construction, and breaks and odd lengths need no care |

The new frames have no B-frames, so the nth takes the nth timestamp, and the decoder's clock runs on across a switch. That costs some picture for the bytes, which I have not measured.

Each segment is capped at its share of the original's bytes. On 12 s of a grainy test pattern at 1080 lines, the rungs came to these shares of the top one:

| rule | 1/2 | 1/4 | 1/8 |
| --- | --- | --- | --- |
| Rate factor 18 under the cap | 0.23 | 0.10 | 0.05 |
| Rate factor 10 | 0.36 | 0.17 | 0.08 |
| And a cap that counts on 0.15 of the buffer, in place of the 0.9 that x264 starts with (chosen) | 0.45 | 0.23 | 0.11 |

MPEG-TS, encrypted MPEG-TS and fMP4 with added rungs played in hls.js and Shaka Player, and so did the first two under a playlist that changes rung at each of its first chunks.
`--add-rungs` is off by default because it needs ffmpeg, nearly doubles a title's bytes, and changes its top playlist.

## When publishers overlap

After an interruption, run the same command again. It sends only the chunks that the origin lacks. The origin reads its copies of the rest,
so publishing again mends a damaged one. In a release, the files of a title that is in already are not read, unless their sizes or times have changed or a copy is damaged.

Three titles are in hand at once. One whose files are at fault, or that the origin refuses, is reported at the end, and doesn't hold up the others.
Trouble at the origin, such as a full disk, stops the release.

| if | then |
| --- | --- |
| A publisher is killed, paused or cut off | Its titles go to the others after 15 s, or at once after SIGINT or SIGTERM. Uploaded chunks are kept, but a cut that was under way begins again |
| It comes back, and finishes a title that another has published | The title keeps the first one's version. `roadside purge --uploads` deletes the chunks that are left over |
| Somebody corrects, withdraws or purges a title after `publish` began | That stands. The title fails with the cause, and the rest go on. Publish it again to replace it |
| A title's files are at fault | Every publisher tries it, and ends with status 1 |
| The machines have copies of the files, or the shared folder at different paths | Each reads every title. Only one encodes and sends it |

## The files of added rungs

A title with one rendition stalls where one with a ladder would step down. `--add-rungs` gives such a package `rung-half.m3u8`, `rung-quarter.m3u8` and
`rung-eighth.m3u8`, of the [same sizes](../docs/publishing.md#video-files) as a video file's. It needs ffmpeg, and writes only in `--work`.

The package's own files stay as they are, but for the top playlist, which lists the new rungs. A package without one gets `rung-top.m3u8`. The new
chunks have the originals' container, sound, timestamps and key, and pass the checks above before anything is sent.
