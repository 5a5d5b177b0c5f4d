package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/dustin/go-humanize/english"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/member"
	"velmora.example/roadside.git/internal/keep/origin/nodefile"
	"velmora.example/roadside.git/internal/keep/origin/outside"
	"velmora.example/roadside.git/internal/media/title"
)

// eraEpoch is where the clock's eras start, so that they fit in 32 bits until the 2160s.
var eraEpoch = time.Date(2025, 1, 1, 0, 0, 0, 0, time.UTC)

// Refounding prepares the folder of a new era's first node.
type Refounding struct {
	Storage
	Bundle *trust.Bundle
	// TakeBucket says that the cluster which has used the bucket is gone for good. The new one deletes all that it
	// doesn't name itself.
	TakeBucket bool
	// Era is the least that the new era may be. It is the operator's word that this origin replaces one that nothing here has noted.
	Era uint32
	// Trial has a restore found another cluster, with the keys in TrialKeys. It writes nothing beside the backup or Bundle.
	Trial bool
	// LastEra, if set, is kept beside the keys. A backup may be read-only or a copy, but every new era needs those.
	LastEra backup.EraNote
	// Tell, if set, is given what the operator should know, a line at a time.
	Tell func(string)
}

func (r Refounding) tell(lines ...string) {
	for _, line := range lines {
		if r.Tell != nil {
			r.Tell(line)
		}
	}
}

// Restore is Refounding.Restore of the latest snapshot, into stores that no cluster has used.
func Restore(ctx context.Context, from string, to Storage, bundle *trust.Bundle) (uint32, error) {
	return Refounding{Storage: to, Bundle: bundle}.Restore(ctx, from, "")
}

// Restore fills a new folder from a backup's snapshot, which is the latest if it has no name. The cluster that is
// then started has its titles and placements, in the era that Restore returns. With backup.ErrIncomplete, it has
// all but the damaged objects.
func (r Refounding) Restore(ctx context.Context, from, snapshotName string) (uint32, error) {
	err := r.checkUnused()
	if err != nil {
		return 0, err
	}
	endReading, err := backup.BeginReading(ctx, from)
	if err != nil {
		return 0, err
	}
	defer endReading()
	chosen, err := backup.Choose(from, snapshotName, r.Bundle)
	if err != nil {
		return 0, err
	}
	err = checkKeysFit(chosen.Records, r.Bundle)
	if err != nil {
		return 0, err
	}
	if behind := time.Until(chosen.Written); behind > time.Minute {
		return 0, fmt.Errorf("this machine's clock is %v behind the time of %s, and the new era is taken from it. Set the clock, or if it is right, touch that file",
			behind.Round(time.Second), filepath.Join(from, chosen.Name))
	}
	stores, err := r.open(ctx)
	if err != nil {
		return 0, err
	}
	defer stores.Close()
	err = stores.awaitSurvey(ctx) // Until then, an index may be replaced by one that lacks what has been put.
	if err != nil {
		return 0, err
	}
	_, err = r.mayTakeBucket(ctx, stores)
	if err != nil {
		return 0, err
	}
	if r.Trial {
		r.LastEra = ""
		r.Bundle, err = r.makeTrialKeys()
		if err != nil {
			return 0, err
		}
	}
	era, err := r.eraAfter(ctx, stores, chosen.LastEra)
	if err != nil {
		return 0, err
	}
	r.tell(fmt.Sprintf("taking %s, with %s", filepath.Join(from, chosen.Name), english.Plural(len(chosen.Manifests), "title version", "")))
	atRisk, err := datesAtRisk(chosen.Records, chosen.Written, time.Now())
	if err != nil {
		return 0, err
	}
	if r.Trial {
		atRisk = []string{"a trial opens at once, and knows of nothing that was withheld since the backup"}
	}
	r.tell(atRisk...)
	r.tell(chosen.Notes...)
	if chosen.FoundedAt == 0 {
		r.tell("if the origin is to use an outside etcd, " + etcdAdvice(r.Trial) + ", and only then start any node")
	}
	// The bucket changes hands first, so that a node of the old cluster that still runs deletes nothing that is copied.
	identity, err := r.takeBucket(ctx, stores)
	if err != nil {
		return 0, err
	}
	snapshot, unpackErr := backup.Unpack(ctx, from, chosen.Snapshot, stores.titles, stores.blobs)
	if unpackErr != nil && !errors.Is(unpackErr, backup.ErrIncomplete) {
		return 0, unpackErr
	}
	snapshot, err = catalogue.Archived(catalogue.Lasting(snapshot), func(part []byte) error { return stores.blobs.Put(ctx, []title.Object{title.NewObject(part)}) })
	if err != nil {
		return 0, err
	}
	if !r.Trial {
		err = backup.NoteRestore(from, era)
	}
	if err != nil {
		r.tell(fmt.Sprintf("can't note this restore in the backup, so restore it again only on a clock that is past this one: %v", err))
	}
	if unpackErr != nil {
		err = incompleteNote(r.Dir).add(fmt.Sprint(era))
		if err != nil {
			return 0, err
		}
	}
	err = r.stage(snapshot, era, identity)
	if err != nil {
		return era, err
	} else if unpackErr == nil {
		return era, forgetUnfinished(r.Dir)
	}
	return era, fmt.Errorf("in the backup, %w\nAll the rest is restored in %s: start the origin, and then do as those lines say", unpackErr, r.Dir)
}

// checkUnused returns nil if a restore may fill the folder. A staged snapshot may be all that is left of a salvaged node's metadata.
func (r Refounding) checkUnused() error {
	signs := []string{nodefile.State, nodefile.Etcd}
	if !r.Trial {
		signs = append(signs, trialKeysName)
	}
	isIncomplete, doubt := r.hasStagedIncomplete()
	if !isIncomplete {
		signs = append(signs, nodefile.Staged)
	}
	if durable.HasAny(r.Dir, signs...) {
		return errors.Join(fmt.Errorf("%s has been used by an origin node, or prepared for one: restore into a new folder", r.Dir), doubt)
	}
	return nil
}

func (r Refounding) hasStagedIncomplete() (bool, error) {
	keys := r.Bundle
	if own, err := trust.LoadBundle(filepath.Join(r.TrialKeys(), trust.BundleFile)); err == nil {
		keys = own
	}
	staged, err := readStaged(r.Dir, keys)
	if err != nil {
		return false, err
	}
	return incompleteNote(r.Dir).has(fmt.Sprint(staged.Era))
}

// Salvage is Refounding.Salvage, into stores that need no TakeBucket.
func Salvage(ctx context.Context, storage Storage, bundle *trust.Bundle) (uint32, error) {
	return Refounding{Storage: storage, Bundle: bundle}.Salvage(ctx)
}

// Salvage turns a stopped node's folder into that of a new origin's first node, as Restore does
// from a backup. What was acknowledged without this node is lost. It returns the new era.
func (r Refounding) Salvage(ctx context.Context) (era uint32, err error) {
	stores, err := r.openAsItIs(ctx)
	if err != nil {
		return 0, err
	}
	defer stores.Close()
	err = member.Salvage(ctx, r.Dir, func(etcd *clientv3.Client, foundedAt int64) error {
		records := catalogue.New(etcd, new(trust.Revocations))
		next, err := r.succeed(ctx, stores, records, foundedAt)
		if err != nil {
			return err
		}
		next.snapshot.Records = append(next.snapshot.Records, catalogue.StraysRecord())
		// Another node may have what this one lacks, so only the leader strikes a blob off.
		lost, err := backup.CheckBlobs(ctx, next.snapshot, stores.blobs)
		if err != nil {
			return err
		}
		for _, digest := range lost {
			r.tell(fmt.Sprintf("this node lacks the fleet's blob %s: roadside status and roadside viewing say if it can't be made anew", digest))
		}
		if err := r.tellLacking(ctx, stores, next.snapshot); err != nil {
			return err
		}
		era = next.era
		return r.stage(next.snapshot, era, next.identity)
	})
	if err != nil {
		return 0, err
	}
	return era, attemptsNote(r.Dir).forget()
}

// tellLacking keeps the operator from emptying the only folder that has a film. The newest log may be that of a node which was full, or still healing.
func (r Refounding) tellLacking(ctx context.Context, stores *stores, snapshot originapi.Snapshot) error {
	if r.S3 != nil {
		return nil
	}
	if err := stores.awaitSurvey(ctx); err != nil {
		return err
	}
	lacking, err := backup.Lacking(ctx, snapshot, stores.titles)
	for _, what := range lacking {
		r.tell("this node lacks " + what)
	}
	if len(lacking) > 0 {
		r.tell("another node's folder may have the only copy: erase none, but move them aside, and once the origin runs give each to roadside mend")
	}
	return err
}

// SalvageOutside begins a new era on what an outside etcd holds, as after that was put back from a snapshot.
func (r Refounding) SalvageOutside(ctx context.Context, config clientv3.Config) (uint32, error) {
	stores, err := r.openAsItIs(ctx)
	if err != nil {
		return 0, err
	}
	defer stores.Close()
	etcd, err := outside.Dial(config)
	if err != nil {
		return 0, err
	}
	defer etcd.Close()
	records := catalogue.New(etcd, new(trust.Revocations))
	_, err = records.Changes(ctx) // It has a time limit.
	if err != nil {
		return 0, fmt.Errorf("etcd at %v: %w", config.Endpoints, err)
	}
	next, err := r.succeed(ctx, stores, records, 0)
	if err != nil {
		return 0, err
	}
	err = records.Refound(ctx, next.snapshot, r.layout(next.era), next.identity, outside.Salvaged(next.snapshot.Era))
	if err != nil {
		return 0, err
	}
	return next.era, errors.Join(outside.NoteSalvage(r.witnessPath(), next.era), attemptsNote(r.Dir).forget())
}

// successor is the cluster that is to follow a salvaged one.
type successor struct {
	snapshot originapi.Snapshot
	era      uint32
	identity string
}

// succeed reads a cluster's records, and passes its bucket on to a successor. It changes nothing before all is checked.
func (r Refounding) succeed(ctx context.Context, stores *stores, records *catalogue.Catalogue, foundedAt int64) (next successor, err error) {
	next.snapshot, err = records.Snapshot(ctx)
	if err != nil {
		return next, err
	}
	if next.snapshot.Era == 0 {
		return next, fmt.Errorf("%s holds no catalogue to salvage: its cluster was never founded", r.Dir)
	}
	next.snapshot.FoundedAt = foundedAt
	err = records.Credentials.LoadKeys(next.snapshot.Records)
	if err != nil {
		return next, err
	}
	err = cmp.Or(checkKeys(r.Dir, r.Bundle, records), r.checkStaged(next.snapshot), r.checkStores(ctx, stores, records, next.snapshot))
	if err != nil {
		return next, err
	}
	used, err := r.mayTakeBucket(ctx, stores)
	if err == nil && used {
		err = r.checkIdle(ctx, stores)
	}
	if err != nil {
		return next, err
	}
	r.tell("unused enrolment tokens are void, since they may have been used without this metadata: issue new ones")
	next.era, err = r.eraAfter(ctx, stores, next.snapshot.Era)
	if err != nil {
		return next, err
	}
	next.identity, err = r.takeBucket(ctx, stores)
	return next, err
}

// checkStaged returns nil if a salvaged snapshot may replace what the folder has staged, which may be the only copy of
// a catalogue. It may if its cluster was founded on that, or if that is from an unfinished salvage of the same cluster.
func (r Refounding) checkStaged(salvaged originapi.Snapshot) error {
	staged, err := readStaged(r.Dir, r.Bundle)
	if err != nil || staged.path == "" || staged.Era == salvaged.Era {
		return err
	}
	staged.Era = salvaged.Era // It was staged with its successor's.
	if backup.CheckFollows(staged.Snapshot, salvaged) != nil {
		return staged.unused()
	}
	return nil
}

// eraAfter begins an era. A copy of the same metadata may have been restored on another machine, so it also goes by
// the clock, and by the notes that such a restore has left beside the keys and in the bucket.
func (r Refounding) eraAfter(ctx context.Context, stores *stores, last uint32) (uint32, error) {
	era := max(r.Era, last+1, r.LastEra.Read()+1, uint32(max(time.Since(eraEpoch), 0)/time.Second))
	era, err := stores.beginEra(ctx, era)
	if err != nil || r.LastEra == "" {
		return era, err
	}
	err = r.LastEra.Write(era)
	if err != nil {
		r.tell(fmt.Sprintf("can't note the new era beside the keys: %v", err))
	}
	return era, nil
}

func (r Refounding) stage(snapshot originapi.Snapshot, era uint32, identity string) error {
	snapshot.Era, snapshot.Records = era, append(catalogue.Closed(snapshot.Records, era), catalogue.IdentityRecord(identity), r.layout(era).Record())
	if r.Trial {
		snapshot.Records = catalogue.OfATrial(snapshot.Records, r.Bundle)
	}
	path := filepath.Join(r.Dir, nodefile.Staged)
	err := backup.WriteSnapshot(path, r.Bundle, snapshot)
	if err != nil || os.Geteuid() != 0 { // Only root can give a file away.
		return err
	}
	return durable.OwnAsFolder(path)
}

// staged is what a cluster is founded on: a restored snapshot, or nothing, in era 1.
type staged struct {
	originapi.Snapshot
	path    string
	isTrial bool
}

func readStaged(dir string, bundle *trust.Bundle) (staged, error) {
	path := filepath.Join(dir, nodefile.Staged)
	snapshot, err := backup.ReadSnapshot(path, bundle)
	if errors.Is(err, fs.ErrNotExist) {
		return staged{Snapshot: originapi.Snapshot{Era: 1}}, nil
	}
	return staged{Snapshot: snapshot, path: path, isTrial: bundle.IsTrial()}, err
}

// check returns nil unless something is staged, and the cluster was founded without it.
func (s staged) check(era uint32, outsideEtcd bool) error {
	if s.path == "" || era == s.Era {
		return nil
	}
	if outsideEtcd {
		return fmt.Errorf("this folder was restored from a backup, but etcd holds a cluster in era %d: %s, and start this folder as node 1", era, etcdAdvice(s.isTrial))
	}
	return s.unused()
}

// finish removes the staged file once the cluster has been founded on it.
func (s staged) finish(era uint32, outsideEtcd bool) error {
	err := s.check(era, outsideEtcd)
	if err != nil || s.path == "" {
		return err
	}
	dir := filepath.Dir(s.path)
	return errors.Join(forgetUnfinished(dir), os.Remove(s.path), durable.SyncDir(dir))
}

func (s staged) unused() error {
	return fmt.Errorf("%s holds a restored or salvaged catalogue, but the cluster was founded without it. To go on with that catalogue, "+
		"move etcd/ and member.json out of its folder, and start that as node 1 and the other nodes on empty folders. To give it up, move that file away", s.path)
}
