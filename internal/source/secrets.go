package source

import (
	"bytes"
	"cmp"
	"path"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/lumen-archive/lumen/internal/manifest"
)

// secretScanSize is how much of each file is searched. It covers a key after a certificate chain.
const secretScanSize = 64 << 10

// secretNames maps a lowercase name, "parent/name" or "*.extension" to what such an entry holds.
var secretNames = invertNameLists(map[string]string{
	"version control history": ".git .hg .svn .bzr .jj",
	"environment variables":   "*.env .envrc .renviron .flaskenv .dev.vars",
	"private keys": ".ssh .gnupg id_rsa id_dsa id_ecdsa id_ecdsa_sk id_ed25519 id_ed25519_sk secring.gpg wallet.dat " +
		"*.p12 *.pfx *.jks *.keystore *.ppk *.keytab config/master.key",
	"credentials": ".git/config .git-credentials .aws .azure .kube .config/gcloud .docker/config.json gh/hosts.yml .netrc _netrc " +
		".htpasswd .pgpass .my.cnf .npmrc .pypirc .s3cfg .boto .vault-token rclone.conf wp-config.php etc/shadow etc/shadow- etc/gshadow etc/gshadow- " +
		"backups/shadow backups/gshadow opasswd master.passwd spwd.db " +
		"credentials.json credentials.toml secrets.json secrets.yml secrets.yaml secrets.toml *.tfstate " +
		".dockercfg kubeconfig *.kubeconfig .msmtprc .fetchmailrc .authinfo .smbcredentials .passwd-s3fs .mylogin.cnf .terraformrc kaggle.json",
	"saved passwords": ".password-store *.kdbx *.keychain *.keychain-db logins.json key4.db cookies.sqlite",
	"command history": ".bash_history .zsh_history .psql_history .mysql_history .python_history .sqlite_history .sh_history .rhistory fish_history",
})

var (
	backupExtensions = []string{".bak", ".backup", ".old", ".orig", ".save", ".swp"}
	// copyMarker is what file managers and browsers add to the name of a duplicate.
	copyMarker = regexp.MustCompile(` (\((\d+|copy)\)|(- )?copy( \d+)?)`)
	// environmentVariant matches names such as .env.local, and templateSuffix those without real values.
	environmentVariant = regexp.MustCompile(`^\.env[._-]`)
	templateSuffix     = regexp.MustCompile(`[._-](example|sample|template|dist)$`)
)

func invertNameLists(lists map[string]string) map[string]string {
	descriptions := make(map[string]string)
	for description, names := range lists {
		for name := range strings.FieldsSeq(names) {
			descriptions[name] = description
		}
	}
	return descriptions
}

// describeSecretName returns what an entry with this name usually holds, or "" if it is no secret.
// treeNames are the names of the parent of a top-level entry.
func describeSecretName(position manifest.Position, treeNames []string) string {
	name := getOriginalName(position.Name)
	extension := path.Ext(name)
	if environmentVariant.MatchString(name) && !templateSuffix.MatchString(name) {
		extension = ".env"
	}
	parentNames := treeNames
	if position.Directory != "" {
		parentNames = []string{path.Base(position.Directory)}
	}
	for _, parentName := range parentNames {
		if description := secretNames[getOriginalName(parentName)+"/"+name]; description != "" {
			return description
		}
	}
	return cmp.Or(secretNames[name], secretNames["*"+extension])
}

// getOriginalName returns name in lowercase, without copy markers and backup suffixes.
func getOriginalName(name string) string {
	return trimBackupSuffixes(copyMarker.ReplaceAllLiteralString(strings.ToLower(name), ""))
}

func trimBackupSuffixes(name string) string {
	for {
		name = strings.TrimRight(name, "~ \t\n\f\r")
		if !slices.Contains(backupExtensions, path.Ext(name)) {
			return name
		}
		name = strings.TrimSuffix(name, path.Ext(name))
	}
}

// secretFormats are credentials that are rarely anything else. A vectorized search finds the
// prefix, and only then does the expression for the remainder run.
var secretFormats = []struct {
	description, prefix string
	remainder           *regexp.Regexp
}{
	{"a private key", "PRIVATE KEY", regexp.MustCompile(`^( BLOCK)? ?-{4,5}(\r?\n|(\\r)?\\n)\s*[A-Za-z0-9+/]{3}`)},
	{"a private key", "PuTTY-User-Key-File-", regexp.MustCompile(`^\d: `)},
	{"a private key", "AGE-SECRET-KEY-1", regexp.MustCompile(`^[0-9A-Z]{58}`)},
	{"an AWS access key", "AKIA", regexp.MustCompile(`^[0-9A-Z]{16}(["',\s]|$)`)},
	{"an AWS access key", "aws_secret_access_key", regexp.MustCompile(`^\W{1,6}[A-Za-z0-9+/]{40}`)},
	{"a GitHub token", "ghp_", regexp.MustCompile(`^[A-Za-z0-9]{36}`)},
	{"a GitHub token", "gho_", regexp.MustCompile(`^[A-Za-z0-9]{36}`)},
	{"a GitHub token", "ghs_", regexp.MustCompile(`^[A-Za-z0-9]{36}`)},
	{"a GitHub token", "ghu_", regexp.MustCompile(`^[A-Za-z0-9]{36}`)},
	{"a GitHub token", "github_pat_", regexp.MustCompile(`^\w{60}`)},
	{"a GitLab token", "glpat-", regexp.MustCompile(`^[\w-]{20}`)},
	{"a Git remote with a password", "url = http", regexp.MustCompile(`^s?://[^/\s:@]*:[^/\s@]+@`)},
	{"an npm token", "npm_", regexp.MustCompile(`^[A-Za-z0-9]{36}\b`)},
	{"a Slack token", "xox", regexp.MustCompile(`^[abprs]-\d{8}[\w-]{12}`)},
	{"a Stripe key", "sk_live_", regexp.MustCompile(`^[A-Za-z0-9]{24}`)},
	{"a PyPI token", "pypi-AgEIcHlwaS5vcmc", regexp.MustCompile(`^[\w-]{50}`)},
}

// describeSecretContent returns the kind of credential at the start of a file, or "" for none.
func describeSecretContent(data []byte) string {
	const maxRemainderSize = 128
	text := data[:min(len(data), secretScanSize)]
	if bytes.HasPrefix(text, []byte("\xff\xfe")) || bytes.HasPrefix(text, []byte("\xfe\xff")) {
		text, _, _ = transform.Bytes(unicode.BOMOverride(transform.Nop), text) // Invalid UTF-16 is replaced.
	}
	for _, format := range secretFormats {
		for remainder, isFound := text, true; isFound; {
			_, remainder, isFound = bytes.Cut(remainder, []byte(format.prefix))
			if isFound && isCredential(format.remainder.Find(remainder[:min(len(remainder), maxRemainderSize)])) {
				return format.description
			}
		}
	}
	return ""
}

// isCredential is false for no match, and for the placeholders of documentation.
func isCredential(match []byte) bool {
	return match != nil && !bytes.Contains(match, []byte("EXAMPLE"))
}
