{{- $role := .Values.roles.connector }}
{{- $urls := list }}
{{- range .Values.cluster.pods }}
{{- with .url }}{{ $urls = append $urls . }}{{ end }}
{{- end }}
{{- if .Values.connectors }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Values.cluster.service }}-ca
  labels: {{- include "picket.labels" . | nindent 4 }}
data:
  ca.pem: {{ toJson .Values.cluster.ca }}
{{- end }}
{{- range $source, $connector := .Values.connectors }}
{{- $name := printf "%s-connect-%s" $.Values.cluster.service $source }}
{{- if not (regexMatch "^[a-z0-9-]{0,55}[a-z0-9]$" $name) }}
{{- fail (printf "the connector %q must make a name for Kubernetes, of up to 56 small letters, digits and dashes, but makes %q: rename it, and give the source's own name as --source in its args" $source $name) }}
{{- end }}
{{- $secret := required (printf "connectors.%s needs a secret" $source) $connector.secret }}
{{- $args := list "connect" "--source" $source "--state" "/data/state" "--url" (join "," $urls) "--ca-file" "/ca/ca.pem" }}
{{- range $connector.args | default nil | required (printf "connectors.%s needs args, with the source's address" $source) }}
{{- /* Kubernetes takes only strings, and would expand $(NAME) and $$ in them. */}}
{{- $args = append $args (ternary (toString .) (toJson .) (kindIs "string" .) | replace "$" "$$") }}
{{- end }}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: {{ $name }}
  labels: {{- include "picket.labels" $ | nindent 4 }}
spec:
  # A new connector waits for the old one to end.
  accessModes: [ReadWriteOncePod]
  {{- include "picket.storage" $role | nindent 2 }}
---
# A connector exits with 1 for a refused login, and repeating that would lock the account. Only a Job can leave it off.
apiVersion: batch/v1
kind: Job
metadata:
  # A Job can't be changed, so other settings make another.
  name: {{ $name }}-{{ list $connector $role $args $.Values.image $.Values.imagePullSecrets $.Values.cluster.ca $.Chart.Version | toJson | sha256sum | trunc 6 }}
  labels: {{- include "picket.labels" $ | nindent 4 }}
spec:
  # Any other end, such as an eviction, is followed by a new pod.
  parallelism: 1
  completions: 1000000
  backoffLimit: 1000000
  podFailurePolicy:
    rules:
      - {action: Ignore, onPodConditions: [{type: DisruptionTarget}]}
      - {action: FailJob, onExitCodes: {operator: In, values: [1]}}
  template:
    metadata:
      labels:
        app.kubernetes.io/name: picket-connect
        app.kubernetes.io/instance: {{ quote $.Values.cluster.service }}
        picket/source: {{ quote $source }}
      annotations: {{ $role.annotations | default dict | toJson }}
    spec:
      {{- include "picket.pod" (dict "root" $ "role" $role) | nindent 6 }}
      restartPolicy: Never
      containers:
        - {{- include "picket.container" (dict "root" $ "role" $role) | nindent 10 }}
          args: {{ toJson $args }}
          env:
            - {name: PICKET_KEY, valueFrom: {secretKeyRef: {name: {{ quote $secret }}, key: key}}}
            - {name: PICKET_SOURCE_USER, valueFrom: {secretKeyRef: {name: {{ quote $secret }}, key: user}}}
            - {name: PICKET_SOURCE_PASSWORD_FILE, value: /source/password}
            - {name: XDG_CACHE_HOME, value: /data/cache}
            - {name: TMPDIR, value: /data}
            {{- range $role.env }}
            - {{ toJson . }}
            {{- end }}
          volumeMounts:
            - {name: source, mountPath: /source, readOnly: true}
            - {name: ca, mountPath: /ca, readOnly: true}
            - {name: data, mountPath: /data}
      volumes:
        - {name: source, secret: {secretName: {{ quote $secret }}, defaultMode: 288}}
        - {name: ca, configMap: {name: {{ $.Values.cluster.service }}-ca}}
        - {name: data, persistentVolumeClaim: {claimName: {{ $name }}}}
{{- end }}
