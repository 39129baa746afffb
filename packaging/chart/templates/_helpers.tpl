{{- define "picket.labels" -}}
app.kubernetes.io/name: picket
app.kubernetes.io/instance: {{ .Values.cluster.service | quote }}
{{- end }}

{{/* What every pod's spec has. It takes the chart's root, a role's values, and any further labels of its machine. */}}
{{- define "picket.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
imagePullSecrets: {{ toJson .root.Values.imagePullSecrets }}
nodeSelector: {{ merge (.machine | default dict) (.role.nodeSelector | default dict) | toJson }}
tolerations: {{ .role.tolerations | default list | toJson }}
{{- with .role.priorityClassName }}
priorityClassName: {{ quote . }}
{{- end }}
{{- end }}

{{- define "picket.container" -}}
name: picket
image: {{ required "set image to one that was built from packaging/Dockerfile" .root.Values.image | quote }}
resources: {{ toJson .role.resources }}
terminationMessagePolicy: FallbackToLogsOnError
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* The size and class of a role's volume. */}}
{{- define "picket.storage" -}}
resources: {requests: {storage: {{ quote .storage }}}}
{{- with .storageClass }}
storageClassName: {{ quote . }}
{{- end }}
{{- end }}
