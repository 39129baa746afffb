# See docs/kubernetes.md.

# The output of picket bundle --format values sets this. Don't write it by hand.
cluster: {}

# Required, such as registry.example.com/picket:0.4.1.
image: ""
imagePullSecrets: []

# The label of machines whose values are the zones of the hosts file.
zoneLabel: topology.kubernetes.io/zone

# A new pod isn't ready for this long, or the next could be evicted while others still call this one's old address.
# Make it five seconds more than your DNS keeps an answer.
readyDelaySeconds: 35

# docs/reference/sizing.md has the arithmetic. An index node sizes itself by its memory limit.
# Each role also takes storageClass, nodeSelector, tolerations, priorityClassName, annotations and env.
# Kubernetes lets neither storage nor storageClass change in a StatefulSet that exists.
roles:
  permissions:
    storage: 20Gi
    resources: {requests: {cpu: 2, memory: 4Gi}, limits: {memory: 4Gi}}
  versions:
    storage: 20Gi
    resources: {requests: {cpu: 2, memory: 4Gi}, limits: {memory: 4Gi}}
  gateway:
    storage: 200Gi
    resources: {requests: {cpu: 4, memory: 8Gi}, limits: {memory: 8Gi}}
  index:
    storage: 50Gi
    resources: {requests: {cpu: 2, memory: 8Gi}, limits: {memory: 8Gi}}
  connector:
    storage: 50Gi
    resources: {requests: {cpu: 500m, memory: 2Gi}, limits: {memory: 2Gi}}

# A ServiceMonitor and the alerts. They need the Prometheus operator, and the labels by which it selects them.
monitoring:
  enabled: false
  labels: {}

# One picket connect for each source. Its Secret has "key", "user" and "password", and is mounted at /source.
#
#   staff:
#     secret: staff-login
#     args: [--directory-ca, /source/corp-ca.pem, "ldaps://dc.corp.example/DC=corp,DC=example"]
connectors: {}
