//go:build kubernetes

package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/time/rate"

	"larkmoor.example/picket/internal/base/clock"
)

// A kubelet runs the pods of all machines. Each new pod has a new address and an empty /dev/shm, where a store's replica
// keeps its note, so that its start is like a reboot.
type kubelet struct {
	t           *testing.T
	api         *controlPlane
	dir, binary string
	// mayStart is asked before each pod starts, and may block.
	mayStart atomic.Pointer[func()]
	// lostZone is where no pod runs, and none is reported on.
	lostZone atomic.Value
	// turns has a mutex for each name, since a pod's volume is free only once its predecessor has ended.
	turns sync.Map
	// inDNS has the addresses that the controller has published.
	inDNS *sync.Map
}

func startKubelet(t *testing.T, api *controlPlane, inDNS *sync.Map) *kubelet {
	k := &kubelet{t: t, api: api, inDNS: inDNS, dir: t.TempDir(), binary: os.Getenv(binaryVariable)}
	k.mayStart.Store(new(func() {}))
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { k.watch(&running) })
	return k
}

func (k *kubelet) watch(running *sync.WaitGroup) {
	sandboxes := map[string]*sandbox{}
	for clock.Sleep(k.t.Context(), 150*time.Millisecond) {
		pods, err := k.api.pods("")
		if !assert.NoError(k.t, err) {
			return
		}
		alive := map[string]bool{}
		for _, p := range pods {
			if p.Spec.NodeName == "" || k.lostZone.Load() == zoneOf(p) {
				continue
			}
			uid := p.Metadata.UID
			alive[uid] = true
			if sandboxes[uid] == nil {
				ctx, kill := context.WithCancel(k.t.Context())
				s := &sandbox{kubelet: k, pod: p, number: len(sandboxes) + 2, kill: kill}
				sandboxes[uid] = s
				running.Go(func() { assert.NoError(k.t, s.live(ctx), p.Metadata.Name) })
			}
			sandboxes[uid].isDeleted.Store(p.Metadata.DeletionGracePeriodSeconds != nil)
		}
		for uid, s := range sandboxes {
			if !alive[uid] {
				s.kill()
			}
		}
	}
}

// zoneOf reads the zone from the name of a pod's machine.
func zoneOf(p pod) string { return strings.Split(p.Spec.NodeName, "-")[0] }

// A sandbox is one pod's run.
type sandbox struct {
	*kubelet
	pod         pod
	number      int
	kill        func()
	isDeleted   atomic.Bool
	projections map[string]*projection
}

func (s *sandbox) address() string { return fmt.Sprint("10.42.1.", s.number) }

func (s *sandbox) path(names ...string) string {
	return filepath.Join("/run/pods", s.pod.Metadata.UID, filepath.Join(names...))
}

// live runs the pod until it is deleted, or kills it when ctx ends. It restarts nothing: no node should need that.
func (s *sandbox) live(ctx context.Context) error {
	turn, _ := s.turns.LoadOrStore(s.pod.Metadata.Name, new(sync.Mutex))
	turn.(*sync.Mutex).Lock()
	defer turn.(*sync.Mutex).Unlock()
	(*s.mayStart.Load())()
	if ctx.Err() != nil {
		return nil
	}
	link := fmt.Sprint("pod", s.number)
	err := shell(`
		ip netns add $1
		ip link add $1 master pods up type veth peer name eth0 netns $1
		ip -n $1 address add $2/16 dev eth0
		ip -n $1 link set eth0 up
		ip -n $1 link set lo up`, link, s.address())
	if err != nil {
		return err
	}
	code, err := s.runContainer(ctx, link)
	err = errors.Join(err, shell("ip link set $1 down; ip netns delete $1", link))
	if err != nil || ctx.Err() != nil {
		return err
	}
	if s.pod.Spec.RestartPolicy == "Always" && (code != 0 || !s.isDeleted.Load()) {
		return fmt.Errorf("it has exited with %d", code)
	}
	s.report(map[bool]string{true: "Succeeded", false: "Failed"}[code == 0], "False", fmt.Sprintf(`{"terminated": {"exitCode": %d}}`, code))
	for !s.isDeleted.Load() && clock.Sleep(ctx, 50*time.Millisecond) {
	}
	_ = s.api.call("DELETE", objects+"/pods/"+s.pod.Metadata.Name, // the API server may have removed it already
		fmt.Sprintf(`{"gracePeriodSeconds": 0, "preconditions": {"uid": %q}}`, s.pod.Metadata.UID), nil)
	return nil
}

func (s *sandbox) runContainer(ctx context.Context, network string) (code int, err error) {
	spec := s.pod.Spec.Containers[0]
	cmd, err := s.command(ctx, network)
	if err != nil {
		return 0, err
	}
	log, err := os.Create(filepath.Join(s.dir, s.pod.Metadata.Name+"."+network+".log"))
	if err != nil {
		return 0, err
	}
	defer log.Close()
	showIfFailed(s.t, log.Name())
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		return 0, nil //nolint:nilerr // nsenter was found, so ctx has ended
	}
	running, exited := context.WithCancel(context.Background())
	go func() {
		_ = cmd.Wait() // the exit code tells
		exited()
	}()
	s.report("Running", "False", `{"running": {}}`)
	isReady, began, refresh := false, time.Now(), rate.Sometimes{Interval: 2 * time.Second}
	for !s.isDeleted.Load() && clock.Sleep(running, 100*time.Millisecond) {
		refresh.Do(func() { err = errors.Join(err, s.project()) })
		if _, isPublished := s.inDNS.Load(s.address()); !isPublished && spec.ReadinessProbe != nil {
			began = time.Now() // a slow controller must not use up the probe's delay
		} else if !isReady && s.passes(spec.ReadinessProbe, began) && s.passes(spec.LivenessProbe, began) {
			isReady = true
			s.report("Running", "True", `{"running": {}}`)
		}
	}
	clock.Sleep(running, time.Duration(spec.Lifecycle.PreStop.Sleep.Seconds)*time.Second)
	_ = cmd.Process.Signal(syscall.SIGTERM) // it may have exited
	<-running.Done()
	return cmd.ProcessState.ExitCode(), err
}

// command makes the pod's volumes. Its process is the first of its namespace, in a read-only root with only the binary.
func (s *sandbox) command(ctx context.Context, network string) (*exec.Cmd, error) {
	spec, user := s.pod.Spec.Containers[0], s.pod.Spec.SecurityContext
	script := `
		mkdir -p $root; cd $root; mkdir -p proc dev/shm etc; touch picket
		printf 'nameserver %s\nsearch search.svc.cluster.local svc.cluster.local cluster.local\noptions ndots:5\n' $dns >etc/resolv.conf
		mount --bind $root $root; cd $root
		mount --bind $binary picket; mount -t proc proc proc; mount -t tmpfs -o mode=1777 shm dev/shm
	`
	sources := map[string]string{}
	s.projections = map[string]*projection{}
	for _, v := range s.pod.Spec.Volumes {
		var err error
		if v.PersistentVolumeClaim != nil {
			sources[v.Name], err = s.claimedDir(v.PersistentVolumeClaim.ClaimName, user.FSGroup)
		} else {
			sources[v.Name] = s.path(v.Name)
			s.projections[v.Name] = &projection{dir: s.path(v.Name), group: user.FSGroup}
			err = os.MkdirAll(s.path(v.Name), 0o755)
		}
		if err != nil {
			return nil, err
		}
	}
	for _, mount := range spec.VolumeMounts {
		access := map[bool]string{true: "ro", false: "rw"}[mount.ReadOnly]
		script += fmt.Sprintf("mkdir .%[1]s; mount -o bind,%s %q .%[1]s\n", mount.MountPath, access, sources[mount.Name])
	}
	script += fmt.Sprintf(`mount -o remount,bind,ro $root; exec chroot --userspec=%d:%d --groups=%d . /picket "$@"`,
		user.RunAsUser, user.RunAsGroup, user.FSGroup)
	cmd := exec.CommandContext(ctx, "nsenter", append([]string{"--net=/run/netns/" + network, "sh", "-ec", script, "sh"}, spec.Args...)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID | syscall.CLONE_NEWNS}
	cmd.Env = []string{"PATH=" + os.Getenv("PATH"), "root=" + s.path("root"), "binary=" + s.binary, "dns=" + bridge}
	for _, variable := range spec.Env {
		if from := variable.ValueFrom; from != nil {
			data, err := s.api.secret(from.SecretKeyRef.Name)
			if err != nil {
				return nil, err
			}
			variable.Value = string(data[from.SecretKeyRef.Key])
		}
		cmd.Env = append(cmd.Env, variable.Name+"="+variable.Value)
	}
	return cmd, errors.Join(cmd.Err, s.project())
}

// project brings the volumes of Secrets and ConfigMaps up to date.
func (s *sandbox) project() error {
	for _, v := range s.pod.Spec.Volumes {
		if p := s.projections[v.Name]; p != nil {
			files, mode, err := s.api.filesOf(v)
			if err == nil {
				err = p.update(files, mode)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *sandbox) passes(p *probe, began time.Time) bool {
	if p == nil {
		return true
	}
	for _, port := range s.pod.Spec.Containers[0].Ports {
		if port.Name != p.HTTPGet.Port || time.Since(began) < time.Duration(p.InitialDelaySeconds)*time.Second {
			continue
		}
		prober := http.Client{Timeout: time.Duration(p.TimeoutSeconds) * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
		if resp, err := prober.Get(fmt.Sprintf("http://%s:%d%s", s.address(), port.ContainerPort, p.HTTPGet.Path)); err == nil {
			defer resp.Body.Close()
			return resp.StatusCode == http.StatusOK
		}
	}
	return false
}

// report fails only if the pod is gone.
func (s *sandbox) report(phase, ready, state string) {
	_ = s.api.call("PATCH", objects+"/pods/"+s.pod.Metadata.Name+"/status", fmt.Sprintf(`{"metadata": {"uid": %q}, "status": {
		"phase": %q, "podIP": %q, "podIPs": [{"ip": %[3]q}], "conditions": [{"type": "Ready", "status": %q, "lastTransitionTime": %q}],
		"containerStatuses": [{"name": "picket", "state": %s}]}}`,
		s.pod.Metadata.UID, phase, s.address(), ready, time.Now().UTC().Format(time.RFC3339), state), nil)
}
