package visit

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// repairPageSize keeps a message with that many records below protocol.MaxDataSize.
	repairPageSize = 8
	// repairDialTimeout is how long a round waits for an owner that is silent from its start.
	repairDialTimeout = time.Second
)

// repairRound gives each owner that it reaches the latest record and promise of each of its visits.
type repairRound struct {
	client      *Client
	epoch       Epoch
	inventories []*inventory
	owners      map[string]*repairedOwner
}

// repairedOwner has a nil call once it has failed.
type repairedOwner struct {
	call     *call
	recovery repairGreeting
	listed   map[Key]listedBallot
}

// latestEntry combines the lists of all owners.
type latestEntry struct {
	listedBallot
	ownerName string
}

// listOwnerNames omits the nodes that the operator has removed.
func (c *Client) listOwnerNames(inventories []*inventory) (names []string) {
	for _, listed := range inventories {
		names = append(names, listed.ListNames()...)
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return !c.IsInInventory(name) })
}

// listInventories omits the empty one with which the client starts.
func (c *Client) listInventories() []*inventory {
	return slices.DeleteFunc(slices.Clone(*c.inventories.Load()), func(listed *inventory) bool {
		return listed.isExpired() || !listed.expiryTime.IsZero() && listed.IsEqual(Owners{})
	})
}

// repairRecords returns the work that is left. isComplete is false if an owner has failed after its first answer.
func (c *Client) repairRecords(ctx context.Context, inventories []*inventory) (plan copyPlan, isComplete bool) {
	r := &repairRound{client: c, epoch: inventories[len(inventories)-1].epoch, inventories: inventories, owners: map[string]*repairedOwner{}}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, name := range c.listOwnerNames(inventories) {
		r.owners[name] = &repairedOwner{}
	}
	r.startCalls(ctx)
	startedCount := len(r.owners) - len(r.listFailedOwners())
	roundID := r.chooseRoundID()
	r.runOnOwners(func(owner *repairedOwner) (err error) {
		if err = owner.call.send(repairRequest{RoundID: &roundID}); err == nil {
			owner.listed, err = receiveBallots(owner.call)
		}
		return err
	})
	latest := r.findLatestEntries()
	r.pushEntries(latest)
	unheardNames := r.listUnheardOwners()
	r.runOnOwners(func(owner *repairedOwner) error {
		result := repairResult{UnheardOwners: slices.DeleteFunc(slices.Clone(unheardNames), func(name string) bool { return r.owners[name] == owner })}
		if err := owner.call.send(repairRequest{Result: &result}); err != nil {
			return err
		}
		return owner.call.receive(new(repairResult))
	})
	plan = copyPlan{copies: r.planCopies(latest), roundID: roundID}
	for name, owner := range r.owners {
		if owner.call != nil && owner.recovery.AwaitsCopies {
			plan.awaitingNames = append(plan.awaitingNames, name)
		}
	}
	return plan, startedCount == len(r.owners)-len(r.listFailedOwners())
}

func (r *repairRound) startCalls(ctx context.Context) {
	var calls sync.WaitGroup
	for name, owner := range r.owners {
		calls.Go(func() {
			started, err := r.client.startCall(ctx, name, repairDialTimeout, callRequest{Operation: operationRepair, Epoch: r.epoch})
			if err == nil && started.receive(&owner.recovery) == nil {
				owner.call, started.timeout = started, transferTimeout
				r.client.recordErasureID(name, owner.recovery.ErasureID)
			}
		})
	}
	calls.Wait()
}

func (r *repairRound) runOnOwners(run func(*repairedOwner) error) {
	var calls sync.WaitGroup
	for _, owner := range r.owners {
		calls.Go(func() { owner.runUnlessFailed(run) })
	}
	calls.Wait()
}

func (o *repairedOwner) runUnlessFailed(run func(*repairedOwner) error) {
	if o.call != nil && run(o) != nil {
		o.call = nil
	}
}

func (r *repairRound) listFailedOwners() (names []string) {
	for name, owner := range r.owners {
		if owner.call == nil {
			names = append(names, name)
		}
	}
	return names
}

// listUnheardOwners returns the failed owners, and those that may lack what only a failed one still has.
// That matters only with witnesses: among three agents, one that has failed already keeps the others from voting.
func (r *repairRound) listUnheardOwners() []string {
	failedNames := r.listFailedOwners()
	names := slices.Clone(failedNames)
	for _, listed := range r.inventories {
		for _, owners := range listed.ListGroups() {
			if owners.Witness == "" || !slices.ContainsFunc(owners.ListNames(), func(name string) bool { return slices.Contains(failedNames, name) }) {
				continue
			}
			group := ownerGroup{quorumSize: owners.CountVisitOwners()/2 + 1}
			for _, name := range owners.ListNames() {
				group.candidates = append(group.candidates, candidate{name: name})
			}
			for _, name := range owners.ListNames() {
				if owner := r.owners[name]; owner != nil && !owner.recovery.canVote(group) && !slices.Contains(names, name) {
					names = append(names, name)
				}
			}
		}
	}
	return names
}

// chooseRoundID keeps the owners' common id unless one recovers.
func (r *repairRound) chooseRoundID() (roundID uint64) {
	roundIDs := map[uint64]bool{}
	for _, owner := range r.owners {
		if owner.call == nil {
			continue
		}
		roundID = owner.recovery.RoundID
		if roundIDs[roundID] = true; !owner.recovery.isComplete() {
			roundIDs[0] = true
		}
	}
	if len(roundIDs) > 1 || roundID == 0 {
		roundID = rand.Uint64() | 1
	}
	return roundID
}

func (r *repairRound) findLatestEntries() map[Key]latestEntry {
	entries := map[Key]latestEntry{}
	for name, owner := range r.owners {
		if owner.call == nil {
			continue
		}
		for key, listed := range owner.listed {
			latest, found := entries[key]
			promise, accepted := getHigherBallot(latest.Promise, listed.Promise), mergeAttempts(latest.Accepted, listed.Accepted)
			if !found || listed.Ballot.isAbove(latest.Ballot) || listed.Ballot == latest.Ballot && len(accepted) > len(latest.Accepted) {
				latest = latestEntry{listedBallot: listed, ownerName: name}
			}
			latest.Promise, latest.Accepted = promise, accepted
			entries[key] = latest
		}
	}
	return entries
}

// listOutdatedOwners returns the owners of key, in any inventory, whose lists lack latest.
func (r *repairRound) listOutdatedOwners(key Key, latest latestEntry) (outdated []*repairedOwner) {
	for _, listed := range r.inventories {
		for _, ranked := range listed.rankOwners(key) {
			owner := r.owners[ranked.name]
			if owner == nil || owner.call == nil || slices.Contains(outdated, owner) {
				continue
			}
			if own := owner.listed[key]; latest.Ballot.isAbove(own.Ballot) || latest.Promise.isAbove(own.Promise) || lacksAttempts(own.Accepted, latest.Accepted) {
				outdated = append(outdated, owner)
			}
		}
	}
	return outdated
}

// pushEntries fails the round for all owners if a source fails, since the next latest record would be missing too.
func (r *repairRound) pushEntries(latest map[Key]latestEntry) {
	keysBySource := map[*repairedOwner][]Key{}
	for key, entry := range latest {
		if source := r.owners[entry.ownerName]; len(r.listOutdatedOwners(key, entry)) > 0 {
			keysBySource[source] = append(keysBySource[source], key)
		}
	}
	for source, keys := range keysBySource {
		for page := range slices.Chunk(keys, repairPageSize) {
			var fetched []repairedEntry
			source.runUnlessFailed(func(*repairedOwner) error {
				if err := source.call.send(repairRequest{FetchedKeys: page}); err != nil {
					return err
				}
				return source.call.receive(&fetched)
			})
			if source.call == nil {
				for owner := range maps.Values(r.owners) {
					owner.call = nil
				}
				return
			}
			r.pushPage(fetched, latest)
		}
		slog.Info("copied records of visits to their other owners", "source", latest[keys[0]].ownerName, "visit_count", len(keys))
	}
}

func (r *repairRound) pushPage(fetched []repairedEntry, latest map[Key]latestEntry) {
	pages := map[*repairedOwner][]repairedEntry{}
	for _, entry := range fetched {
		entry.Promise = getHigherBallot(entry.Promise, latest[entry.Key].Promise)
		entry.Record.Attempts = mergeAttempts(entry.Record.Attempts, latest[entry.Key].Accepted)
		for _, owner := range r.listOutdatedOwners(entry.Key, latest[entry.Key]) {
			pages[owner] = append(pages[owner], entry)
		}
	}
	for owner, page := range pages {
		owner.runUnlessFailed(func(*repairedOwner) error { return owner.call.send(repairRequest{Entries: page}) })
	}
}
