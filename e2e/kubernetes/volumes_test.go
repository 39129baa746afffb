//go:build kubernetes

package kubernetes

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
)

// A projection is the volume of a Secret or ConfigMap.
type projection struct {
	dir   string
	group int
	files map[string][]byte
}

// filesOf returns what a Secret's or ConfigMap's volume should hold, by path.
func (c *controlPlane) filesOf(v volume) (map[string][]byte, os.FileMode, error) {
	files := map[string][]byte{}
	if v.ConfigMap != nil {
		var object struct{ Data map[string]string }
		err := c.call("GET", objects+"/configmaps/"+v.ConfigMap.Name, "", &object)
		for key, text := range object.Data {
			files[key] = []byte(text)
		}
		return files, 0o644, err
	}
	data, err := c.secret(v.Secret.SecretName)
	if err != nil || len(v.Secret.Items) == 0 {
		return data, v.Secret.DefaultMode, err
	}
	for _, item := range v.Secret.Items {
		if files[item.Path] = data[item.Key]; data[item.Key] == nil {
			return nil, 0, errors.New("the Secret lacks " + item.Key)
		}
	}
	return files, v.Secret.DefaultMode, nil
}

// update does as the kubelet does. The files are root's, in a new directory, to which the link ..data then turns.
// Each name at the top is a link through that one.
func (p *projection) update(files map[string][]byte, mode os.FileMode) error {
	if maps.EqualFunc(files, p.files, bytes.Equal) {
		return nil
	}
	p.files = files
	version, err := os.MkdirTemp(p.dir, "..")
	if err != nil {
		return err
	}
	err = os.Chmod(version, 0o755)
	for path, data := range files {
		file := filepath.Join(version, path)
		err = errors.Join(err, os.MkdirAll(filepath.Dir(file), 0o755), os.WriteFile(file, data, mode), os.Chown(file, 0, p.group))
		top, _, _ := strings.Cut(path, "/")
		_ = os.Symlink(filepath.Join("..data", top), filepath.Join(p.dir, top)) // it may be there already
	}
	link := filepath.Join(p.dir, "..data")
	old, _ := filepath.EvalSymlinks(link)
	return errors.Join(err, os.Symlink(filepath.Base(version), link+"_tmp"), os.Rename(link+"_tmp", link), os.RemoveAll(old))
}

// claimedDir returns the directory of the volume that a claim is bound to. It is root's, and the group may write there.
func (k *kubelet) claimedDir(claim string, group int) (string, error) {
	var object struct{ Spec struct{ VolumeName string } }
	if err := k.api.call("GET", objects+"/persistentvolumeclaims/"+claim, "", &object); err != nil {
		return "", err
	}
	dir := filepath.Join(k.dir, "volumes", object.Spec.VolumeName)
	return dir, errors.Join(os.MkdirAll(dir, 0o755), os.Chown(dir, 0, group), os.Chmod(dir, 0o775|os.ModeSetgid))
}
