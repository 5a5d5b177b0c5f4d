# A source that changed while it was published was acknowledged

Found by an independent test of publishing, by a model.

## How it showed

- `package-replaced-while-read-is-torn`: a new encode was renamed over a package while `publish` read it. 53 of the title's 60 segments were of neither encode.
- `video-replaced-while-cut`: a video was delivered again while ffmpeg read it. 8 s of its 24 were acknowledged under the whole file's hash, so every rerun acknowledged them too.
- `dash-or-concat-source-never-republished`: new pictures behind an unchanged `.mpd` or `.ffconcat` were acknowledged, and the old ones played.
- `changed-package-stops-release`: a title whose files went away while they were sent stopped the 11 others.

## Cause

Files were opened by name several times: for their sizes, their hashes, the cut and the upload. Nothing checked that the name still led to the same bytes. A video was known by the one file that was named. A failure to read at the upload was taken for trouble at the origin.

## Fix

A title's files are in one state from the first look at each until the commit. A `witness` notes each file's size and times when it is first opened, and compares them at every later opening, after an encoding and before the commit.
A cut gets the name that later runs trust only after that check. A release's stamp is made of the same states, so it always describes the files that were read. For a video that is text, `cut.Parts` has ffprobe read it through and takes the files that it opens from its log; these are hashed and watched too.
Whatever goes wrong with a title's files, and the origin's refusal of one title, now fails that title alone.

## Tried and left

Hashing the packets that ffmpeg reads would name any source without knowing its files, but would miss a reel that is cut short and grows back during the cut. Inode numbers are not compared, since some network file systems don't keep them.
What no publisher can see: a delivery that stands still, half done, for the whole of a publish, and a parent folder that is swapped and put back while ffmpeg runs.

## Test

`TestAPackageThatIsReplacedMeanwhileIsRefusedAndHoldsUpNoOther` and `TestAVideoThatIsDeliveredAgainMeanwhileLeavesNothingToTrust` in internal/publish, and `TestASourceIsKnownByTheFilesThatItNames` in internal/cli.

## Cost

One `stat` for each opening of a file, and two more rounds of them for each title. A `chmod` or a new hard link in mid-publish refuses the title, since it moves the time of the last change.
Stamps have the files' paths in them, so the first rerun of a release reads its files again, and so do machines that mount a shared folder at different paths. A DASH or `.ffconcat` title is cut once more.
