// Package kubernetes tests the Helm chart. Run it with make kubernetes.
//
// The API server, its controllers, the scheduler, helm and kubectl are real. The tests stand in for the kubelet and for
// DNS, and need no container engine: a pod is a process with its own address, root directory and user.
package kubernetes
