//go:build kubernetes

package kubernetes

import (
	"bytes"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/lab/rig"
)

const (
	apiServer = "https://127.0.0.1:6443"
	namespace = "search"
	objects   = "/api/v1/namespaces/" + namespace
)

// A controlPlane calls the API server.
type controlPlane struct {
	client *http.Client
	token  string
}

// startControlPlane also points kubectl and helm at it.
func startControlPlane(t *testing.T) *controlPlane {
	dir := t.TempDir()
	write := func(name string, data []byte) string {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), data, 0o600))
		return filepath.Join(dir, name)
	}
	start := func(program string, args ...string) {
		log, err := os.Create(filepath.Join(dir, program+".log"))
		require.NoError(t, err)
		defer log.Close()
		cmd := exec.Command(program, args...)
		cmd.Stdout, cmd.Stderr = log, log
		require.NoError(t, cmd.Start())
		showIfFailed(t, log.Name())
		t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() }) // after the kubelet has stopped
	}
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	keyFile := write("accounts.key", pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)}))
	c := &controlPlane{token: rand.Text()}
	certificate := filepath.Join(dir, "apiserver.crt")
	kubeconfig := write("kubeconfig", fmt.Appendf(nil, `
clusters: [{name: test, cluster: {server: %q, certificate-authority: %q}}]
users: [{name: test, user: {token: %q}}]
contexts: [{name: test, context: {cluster: test, user: test, namespace: %s}}]
current-context: test`, apiServer, certificate, c.token, namespace))
	t.Setenv("KUBECONFIG", kubeconfig)
	for _, name := range []string{"KUBECACHEDIR", "HELM_CACHE_HOME", "HELM_CONFIG_HOME", "HELM_DATA_HOME"} {
		t.Setenv(name, filepath.Join(dir, name))
	}

	start("etcd", "--data-dir=/run/etcd")
	start("kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", "--bind-address=127.0.0.1", "--advertise-address="+bridge,
		"--endpoint-reconciler-type=none", "--service-cluster-ip-range=10.96.0.0/24", "--cert-dir="+dir, "--authorization-mode=RBAC",
		"--token-auth-file="+write("tokens", []byte(c.token+",test,test,system:masters")), "--service-account-issuer="+apiServer,
		"--service-account-key-file="+keyFile, "--service-account-signing-key-file="+keyFile,
		"--disable-admission-plugins=TaintNodesByCondition") // the controller that lifts that taint would miss the machines' heartbeats
	rig.Eventually(t, "the API server is ready", func() bool {
		trusted := x509.NewCertPool()
		text, _ := os.ReadFile(certificate)
		trusted.AppendCertsFromPEM(text)
		c.client = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: trusted}, ForceAttemptHTTP2: true}}
		return c.call("GET", "/readyz", "", nil) == nil
	})
	shared := []string{"--kubeconfig=" + kubeconfig, "--leader-elect=false", "--secure-port=0"}
	// A pod whose claim is bound while the scheduler turns it down can otherwise wait five minutes for its next try.
	start("kube-scheduler", append(shared, "--pod-max-in-unschedulable-pods-duration=1s")...)
	start("kube-controller-manager", append(shared, "--kube-api-qps=500", "--pvclaimbinder-sync-period=1s",
		"--controllers=statefulset,job,disruption,serviceaccount,garbagecollector,persistentvolume-binder,pvc-protection,endpointslice")...)
	return c
}

func (c *controlPlane) call(method, path, body string, into any) error {
	req, err := http.NewRequest(method, apiServer+path, strings.NewReader(body))
	if err != nil {
		return err
	}
	req.Header.Set("Authorization", "Bearer "+c.token)
	req.Header.Set("Content-Type", "application/json")
	if method == "PATCH" {
		req.Header.Set("Content-Type", "application/strategic-merge-patch+json")
	}
	resp, err := c.client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	answer, err := io.ReadAll(resp.Body)
	switch {
	case err != nil:
		return err
	case resp.StatusCode >= 300:
		return fmt.Errorf("%s %s: %s", method, path, bytes.TrimSpace(answer))
	case into == nil:
		return nil
	}
	return json.Unmarshal(answer, into)
}

// A pod has the fields that the tests obey.
type pod struct {
	Metadata struct {
		Name, UID                  string
		Labels                     map[string]string
		DeletionGracePeriodSeconds *int
	}
	Spec struct {
		NodeName, RestartPolicy string
		SecurityContext         struct{ RunAsUser, RunAsGroup, FSGroup int }
		Containers              []container
		Volumes                 []volume
	}
	Status struct {
		Phase      string
		Conditions []struct{ Type, Status string }
	}
}

type container struct {
	Image string
	Args  []string
	Env   []struct {
		Name, Value string
		ValueFrom   *struct{ SecretKeyRef struct{ Name, Key string } }
	}
	Ports []struct {
		Name          string
		ContainerPort int
	}
	VolumeMounts []struct {
		Name, MountPath string
		ReadOnly        bool
	}
	ReadinessProbe, LivenessProbe *probe
	Lifecycle                     struct {
		PreStop struct{ Sleep struct{ Seconds int } }
	}
}

type probe struct {
	HTTPGet                             struct{ Path, Port string }
	InitialDelaySeconds, TimeoutSeconds int
}

type volume struct {
	Name   string
	Secret *struct {
		SecretName  string
		DefaultMode os.FileMode
		Items       []struct{ Key, Path string }
	}
	ConfigMap             *struct{ Name string }
	PersistentVolumeClaim *struct{ ClaimName string }
}

func (p pod) isReady() bool {
	for _, condition := range p.Status.Conditions {
		if condition.Type == "Ready" && condition.Status == "True" {
			return p.Metadata.DeletionGracePeriodSeconds == nil
		}
	}
	return false
}

func (c *controlPlane) pods(selector string) ([]pod, error) {
	var list struct{ Items []pod }
	err := c.call("GET", objects+"/pods?labelSelector="+selector, "", &list)
	return list.Items, err
}

func (c *controlPlane) secret(name string) (map[string][]byte, error) {
	var secret struct{ Data map[string][]byte }
	err := c.call("GET", objects+"/secrets/"+name, "", &secret)
	return secret.Data, err
}

func (c *controlPlane) evict(name string) error {
	return c.call("POST", objects+"/pods/"+name+"/eviction",
		fmt.Sprintf(`{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": %q}}`, name), nil)
}
