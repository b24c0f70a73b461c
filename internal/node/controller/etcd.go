package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
)

// A controller cannot tell whether its disk is old, so it trusts the disk only
// when it has to. At each start, the first case that applies decides:
//
//  1. The others have a majority. They replace its member with a learner, which
//     starts empty and votes only after it has caught up.
//  2. It has data. It starts from that once checkDiskAgainstPeers allows it.
//  3. It is listed first and all others confirm that they have no data. It
//     creates the cluster, and they join by case 1.
//  4. It waits and asks again.
var requestAdmission = rpc.Method[struct{}, admission]{Path: "/v1/admit", Roles: []pki.Role{pki.RoleController}}

type admission struct {
	// Members holds NAME=URL for each etcd member, the caller's new learner
	// included. It is empty if the controller that answers has no data.
	Members []string `json:"members"`
}

func getPeerURL(node config.Controller) *url.URL {
	return &url.URL{Scheme: "https", Host: node.PeerAddress().String()}
}

func (c *controller) getDataDirectory() string { return filepath.Join(c.node.Directory, "etcd") }

func (c *controller) hasData() bool {
	return wal.Exist(filepath.Join(c.getDataDirectory(), "member", "wal"))
}

func (c *controller) startEtcd(ctx context.Context) (*embed.Etcd, error) {
	const warningInterval = 10 * time.Second
	etcdConfig := c.buildEtcdConfig()
	if c.discardsData.Load() {
		if err := os.RemoveAll(etcdConfig.Dir); err != nil {
			return nil, err
		}
		c.discardsData.Store(false)
	}
	for warningTime := time.Now(); ; {
		admitted, err := c.askPeers(ctx)
		members := admitted.Members
		c.startedWithoutMajority = len(members) == 0
		if len(members) == 0 && c.hasData() {
			if err = nil; !c.trustsDisk {
				err = c.checkDiskAgainstPeers(ctx)
			}
		}
		switch {
		case len(members) > 0:
			if err := os.RemoveAll(etcdConfig.Dir); err != nil {
				return nil, err
			}
			etcdConfig.InitialCluster, etcdConfig.ClusterState = strings.Join(members, ","), embed.ClusterStateFlagExisting
			c.isVoting.Store(true)
			return embed.StartEtcd(etcdConfig)
		case err == nil && (c.hasData() || c.node.Name == c.deployment.Controllers[0].Name):
			c.isVoting.Store(true)
			return embed.StartEtcd(etcdConfig)
		case time.Since(warningTime) > warningInterval:
			warningTime = time.Now()
			slog.Warn("waiting for the other controllers", "error", err)
		}
		if !sleep.For(ctx, retryInterval/2+rand.N(retryInterval)) {
			return nil, ctx.Err()
		}
	}
}

// askPeers returns no members and no error if no other controller has data.
func (c *controller) askPeers(ctx context.Context) (_ admission, err error) {
	for _, peer := range c.listKnownControllers() {
		if peer.Name == c.node.Name {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, quorumTimeout)
		response, callErr := requestAdmission.Call(callContext, c.peerClient, peer.Address.String(), struct{}{})
		cancel()
		if len(response.Members) > 0 {
			return response, nil
		}
		err = errors.Join(err, callErr)
	}
	return admission{}, err
}

func (c *controller) buildEtcdConfig() *embed.Config {
	files := pki.GetFiles(c.deployment.PKIDirectory, c.node.Name)
	etcdConfig := embed.NewConfig()
	etcdConfig.Name, etcdConfig.Dir = c.node.Name, c.getDataDirectory()
	etcdConfig.ListenPeerUrls, etcdConfig.AdvertisePeerUrls = []url.URL{{Scheme: "https", Host: "127.0.0.1:0"}}, []url.URL{*getPeerURL(c.node)}
	etcdConfig.ListenClientUrls, etcdConfig.AdvertiseClientUrls = nil, nil
	etcdConfig.InitialCluster = etcdConfig.InitialClusterFromName(c.node.Name)
	// A new cluster must not take the messages of an earlier one with the same founder.
	etcdConfig.InitialClusterToken = strconv.FormatUint(rand.Uint64(), 16)
	etcdConfig.PeerTLSInfo = transport.TLSInfo{
		CertFile: files.Certificate, KeyFile: files.Key, TrustedCAFile: files.Authority,
		ClientCertAuth:   true,
		ServerName:       pki.RoleController.ServerName(),
		AllowedHostnames: []string{pki.RoleController.ServerName()},
		// Certificates hold roles, not IP addresses.
		SkipClientSANVerify: true,
	}
	etcdConfig.TlsMinVersion = "TLS1.3"
	// The strict check refuses changes for 5 s after any peer connects. Ours only
	// add learners and remove members that are not running.
	etcdConfig.StrictReconfigCheck = false
	etcdConfig.MaxLearners = len(c.listKnownControllers())
	etcdConfig.AutoCompactionMode, etcdConfig.AutoCompactionRetention = embed.CompactorModePeriodic, "10m"
	// etcd logs each join and each stop as errors with stack traces. Failures that
	// matter reach the log as the errors of our own calls.
	etcdConfig.LogLevel = "panic"
	return etcdConfig
}

func (c *controller) admitPeer(ctx context.Context, caller string, _ struct{}) (admission, error) {
	current := c.store.Load()
	switch {
	case current != nil:
		return current.replaceMember(ctx, caller)
	case c.hasData():
		return admission{}, errNotReady
	default:
		return admission{}, nil
	}
}

func (s *store) replaceMember(ctx context.Context, name string) (admission, error) {
	node, err := config.Find(s.getSnapshot().deployment.Controllers, name)
	if err != nil {
		return admission{}, err
	}
	peerURL := getPeerURL(node).String()
	// The list is a linearizable read, so nothing is proposed without a majority.
	list, err := s.client.MemberList(ctx)
	if err != nil {
		return admission{}, markUnavailable("list the etcd members", err)
	}
	for _, member := range list.Members {
		if slices.Contains(member.PeerURLs, peerURL) {
			if _, err := s.client.MemberRemove(ctx, member.ID); err != nil {
				return admission{}, markUnavailable("remove the previous etcd member", err)
			}
		}
	}
	added, err := s.client.MemberAddAsLearner(ctx, []string{peerURL})
	if err != nil {
		return admission{}, markUnavailable("add an etcd learner", err)
	}
	var result admission
	for _, member := range added.Members {
		memberName := cmp.Or(member.Name, fmt.Sprint(member.ID))
		if member.ID == added.Member.ID {
			memberName = name
		}
		result.Members = append(result.Members, memberName+"="+member.PeerURLs[0])
	}
	return result, nil
}

// reconcileMembers promotes learners and removes the members of controllers
// that have left the inventory.
func (s *store) reconcileMembers(ctx context.Context, deployment *config.Deployment) error {
	for _, member := range s.server.Cluster().Members() {
		isListed := slices.ContainsFunc(deployment.Controllers, func(node config.Controller) bool {
			return slices.Contains(member.PeerURLs, getPeerURL(node).String())
		})
		if !isListed {
			_, err := s.client.MemberRemove(ctx, uint64(member.ID))
			return err
		}
		if member.IsLearner {
			// etcd refuses until the learner has caught up.
			_, _ = s.client.MemberPromote(ctx, uint64(member.ID))
		}
	}
	return nil
}
